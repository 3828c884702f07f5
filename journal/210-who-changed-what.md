# Who changed what

## The problem

A trial as a yard's tools group could not say who had changed a part. A trail that the tools wrote themselves took a remote save from one round trip to four, and a
watching program lost changes at every restart. The trail had to be on by default, cost an edit at most 5%, last through failovers and restores, and answer for one object
among hundreds of millions of commits.

## What was chosen

The log gains one record: a note of the account and label before each commit. Every member derives the trail from its own log, so replication and the archive needed no change.
`docs/internals/trail.md` has the rest. Only this design was built. The others below were weighed on paper, and their figures are estimates.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where the author goes | A record of its own, which shares the commit's append | A field of the commit record: older logs have that type, and the reader finds redo by each record's encoded size. An order in the redo, as for owners: it copies the redo, and indexes one more page for each commit |
| When an entry is made | As its commit is indexed | A thread that reads the log again, or takes the redo from a queue. It would lag behind what is visible, and hold log or memory. Packing proved to cost 2 us |
| The index | Sorted runs for each 4 MiB, merged once for each 256 MiB | A pointer to each page's previous commit: no index at all, but a cold neighbour of a busy total reads every commit of the total. Bloom filters for each block: 1% of false hits is thousands of reads. No merging: 8,000 reads for a part that never changed. More levels: more bytes written, for time that nobody would notice |
| A torn end | Each start begins a volume at the replay point | Finding the end and cutting it: the replay point lies inside a block, so entries that only the trail has would be rewritten |
| A restore | Old entries keep their history's positions | Numbering them afresh: an exporter's stored positions, and its rows, would mean nothing |
| A full disk | The trail waits in memory, and then has a gap | Holding the log: that stops the erasing that frees the disk. Removing old volumes: any program that filled the disk would erase the audit |

## Figures

All are from a shared 32-CPU machine under heavy load. The server's share is from profiles at a quarter of full size.

| For each edit | `yard` | `tangle` |
|---|---|---|
| Runs of objects | 46 | 70 |
| The note, packing and saving, from the profile | 3.1 us | 2.9 us |
| Indexing and merging, from the driver at 0.14 us a run | 6.4 us | 9.8 us |
| The log's threads, the cleaner and the committer | 223 us | 304 us |
| The trail's share of those | 4.3% | 4.2% |
| Bytes of log and pages | 29 KB | 48 KB |
| Bytes of trail: the note, the entry and, by the driver's ratio, the index twice | 0.55 KB, 1.9% | 1.0 KB, 2.1% |

The share of CPU is an upper bound, since the edit's fetches, locks and TLS are left out of what it is compared with. A profile of 4 s is too short to see the indexing, so that is timed alone.
Of all the server's samples the trail had 0.5% and 0.2%. No run compared it with the trail turned off: the difference is below the runs' drift.

| `strake-trail-driver` | Trail | Any part | Never changed | Memory |
|---|---|---|---|---|
| 200 million commits of 2 runs | 12.1 GB | 55 ms for 100 | 21 ms | 16 MB |
| 6 million of 5 | 0.53 GB | 33 ms for 39 | 18 ms | 26 MB |
| 1.2 million of 80 | 0.87 GB | 37 ms for 7 | 29 ms | 42 MB |

The time hardly grows with the trail. It follows the number of indexes, and the newest volume alone has up to 63.

**A radix sort in place of Boost's spreadsort** took indexing from 13.1 and 12.9 us to 9.1 and 10.4 us for 70 runs, in alternate runs.

## What went wrong

- **The plan said five runs and 100 bytes for an edit.** `yard` has 46, since it skips objects within its runs and creates and erases others. With the first sort the trail was at the 5%.
- **One failed `open` at a start made a gap for the whole run.** The size of an unreadable volume was taken as zero. A seed found it. The start now fails, as for any other file.
- **A standby with a small disk copied the database 52 times.** Its pages fitted, and the trail did not. A copy now leaves out the oldest volumes.
- **A plain watch's position had no history in a connection's first session.** It was read from an empty `optional`, and the test passed in one build.
- **The manual's resuming watch did not say that beginning one can throw,** and `verify` and `backup` said nothing of a gap. A tester found both.

## What it does not do

- A member does not mend its trail from another's, and a copy takes its sender's gaps along. Nothing scrubs the trail: damage shows when it is read, backed up or verified.
- The log does not name the objects that a drop erased, so a drop is in the history of every id on its pages.
- Every backup has the whole trail.
- One commit of millions of scattered objects is one entry, which a reply must hold whole. Memory for that, and for sorting, is not counted in `--memory`.

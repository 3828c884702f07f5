# Three billion objects, for the first time

The store is meant for 3 billion objects on 75 million pages, and the largest database had been a twentieth of that. 600 GB does not fit the
test machine's 80 GB. A synthetic page table fits, but skips ids, files and extents. So all but the model's 20 million objects are
[empty, 40 to a page](../docs/benchmarks.md#at-full-size), and are made through the library.

**Each figure is one run** of `bench/scripts/full_size` at 2004c220, on a quiet 32-core AMD EPYC virtual machine, with the server on 8 cores and in 8 GiB.
A temporary switch brought a whole checkpoint on after 30 or 40 s. No answer was wrong.

| Step | Result | Target |
|---|---|---|
| Load | 220 s, at 14.1 million cold objects a second. 32.1 GB live in 39.1; the files were 53.5 GB after the runs of `yard` | |
| A commit after a start; after a kill at peak | 4.9 s, with 0.78 GB of log; 4.8 s, with 1.52 GB | 5 s: just met |
| Memory after the start | 2.73 GiB. Without the redo that is 23.2 bytes a page for the whole process, of which the table's rows are 15 | 16 for growth: not shown |
| `yard --drift 40`, 60 s | Edit p50 2.5, **p99 185**, p99.9 436, max 644 ms; view p99 164 | 5 ms: **missed** |
| The same, 30 s, with the checkpoint at once | Edit p50 2.2, **p99 940**, max 1,313 ms; view p99 906 | |
| Three seconds with edit p99 within 5 ms, after the kill | After 37 s, for the stalls below. It was 8 ms after 9 s | 30 s: **missed** |
| 10,000 clients at three times peak, no checks, 15 s | **Collapse:** edit p50 9 s, and 664,071 transactions failed | 20 ms: **missed** |
| `verify` | 27 s, in 2.9 GiB | |

Not run: ten minutes of `yard`, and backup and restore at this size. 150 million real objects loaded in 62 s within 4.01 GiB, but their `yard` was not run either.

## A wrong guess, and what is still unknown

We expected the whole checkpoint to be what hurts. It is not the worst. **Every few seconds, in spells, edits and views alike stall for 0.2 to 1.3 s,** with or
without a checkpoint. These are each second's edit p99 in the second run, of which only three had a whole checkpoint:

    29 243 5 17 7 5 621 419 4 4 5 4 705 5 5 5 4 185 5 4 5 5 5 990 1023 4 4 4 7 704

The cause was [found later](89-stalls-at-full-size.md). There was no control without cold objects at this commit, so neither these stalls nor the collapse are shown to come from size.
Two things are worth a profile: the server reached its limit of memory in each of these runs, where the heap gives memory back; and any pass over 293,000 extents or 37,000 files under a lock that workers need.

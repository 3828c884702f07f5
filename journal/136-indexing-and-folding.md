# Indexing a group, and folding

**Problem.** Indexing a group and posting its notices are one serial stage, which took 37% of a CPU in `tangle` at peak. [Live pages](135-live-pages.md) add to it. No stage but the log should take over a third.
The cleaners took 7 to 17 µs of a transaction. Shares are of the server's samples, measured as in that entry.

## Overlapping the misses

A change costs about ten memory misses. The old prefetch took a mutex for each page, and a locked instruction waits for every earlier miss, so the pages went one at a time.
"Overlap the memory misses of indexing, and fold from live pages" takes the mutexes of sixteen pages first. "Index a group at once, and share a large one among helpers" does that across a group's commits.

| `tangle` | Indexing, % |
|---|---|
| Before live pages | 2.1 |
| With them | 3.8 |
| Sixteen pages at a time | 3.6 |
| The whole group at once | 3.9, of a whole that had shrunk by an eighth |

That is 8.5, 6.6 and 6.4 µs, against 4.4 before live pages. The first of the three was on a disturbed host, so **the gain is not proven.** We had expected 3.5 µs. What remains is spread over the chain and the list,
which record each change twice. Appending to the chain only when the cleaner comes would save about 2.7 µs in `tangle`, and was not built.

## Helpers, which lost

A group of 192 changed pages or more was cut into two or four slices by extent. Its thread worked through them, and helper threads took some if they woke in time. Notices were then posted the same way.
It was right under ThreadSanitizer and in the simulator. Two CPUs get no helper, so the small runs never tried it.

| `tangle` at full size and peak, one run each | The log's two threads, CPUs | Helpers | From append to visible, p50 and p99 in ms |
|---|---|---|---|
| Before helpers | 0.85 | | 3.5, 90 |
| With them | 0.82 | 0.43 | 6.3, 96 |

Other changes lie between those runs, so they do not isolate the helpers. But they took 13 µs of a transaction and showed no gain, and in `roam` the median rose from 2 ms to 14.
We did not find out why. Slices contend for the same mailboxes, and a helper that loses its CPU holds up every commit. "Index a group and post its notices on one thread again" removed them.
**So the stage is still serial, and probably over a third of a CPU in `tangle`.** Slicing the notices by holder, or posting one group while the next is indexed, would share no mailbox. Neither was tried.

## The cleaners

A live page is now folded from its list, with no recipe, and the changes that an earlier fold has covered are skipped sixteen at a time. The cleaners' share did not move beyond the noise: 3.0% before and 3.7 to 4.1% after in `tangle`,
and 3.6% and 4.3% in `roam`, of wholes that had shrunk by 11 to 22%. In `yard` they take 7.1%:

| | % |
|---|---|
| Building images | 1.7 |
| The write, which the mock disk of these runs buffers | 1.6 |
| Copying and checksumming | 1.1 |
| Surveys of memory and space, mostly a cost for each second | 1.0 |
| Placing the image, and freeing the last | 0.8 |

A page is written about once for each turn of the backlog, and memory sets that length. So fewer writes need either more memory or redo that leaves memory before it is folded, and the second saves the write but not the build.
The pacing was left alone.

A design check's thread takes 8 to 9%. Finding its pages is 0.6 of that. The rest is two copies, TLS and the kernel. The version that its older state sees no longer takes a mutex.

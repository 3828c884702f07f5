# Small cuts in the store

Figures are shares of the server's samples in single profiles, on an Intel machine that was busy with other work. They repeat to about a fifth of themselves.

## The cleaners of `keys`

[Entry 135](135-live-pages.md) left them at 17%, most of it in `Splice::finish`. Nearly all of those samples were on two instructions, which we took for the first writes to fresh memory of a virtual machine.
That was wrong. They follow the first SSE instruction of the loop, and the first AVX instruction of `memcpy`.

xxHash 0.8.1's dispatched `XXH3_64bits_withSeed` returns without `vzeroupper`. In a test program, an SSE move and a `memcpy` of 20 bytes took 5 ns before one call of it, and 244 ns ever after.
So every thread that checksums had paid that, and a leaf of keys has hundreds of such pieces. We clear the registers after the call. Inlining the hash would avoid the detection, but only with SSE2.
The cleaners of `keys` fell from 13.8% to 4.6%. AMD's processors should have no such penalty, which we did not test.

## Each change

| Commit | Profile | Before | After |
|---|---|---|---|
| "Clear the vector registers after a checksum" | `keys`, applying redo in the cleaners | 10.2 | 0.47 |
| "Format only the address of the mark's next name" | `keys`; `yard` with three times the edits | 0.37; 0.21 | 0.01; 0.03 |
| "Share memory out at most fifty times a second" | The same two | 0.42; 0.57 | 0.12; 0.04 |
| "Wake a thread for the reads that commits wait for" | The same two | 0.63; 0.28 | 0; 0 |
| "Find a session's verdicts by a shortcut" | The same two | 0.12; 0.51 | 0.04; 0.18 |
| "Overlap more of the memory misses of indexing and folding" | That `yard`: indexing; choosing what to fold | 2.8; 2.8 | 3.1; 2.4, of a whole that was a tenth smaller. **No gain for indexing** |
| "Keep the serials that each version changes as bits" | `roam`, changes since a copy | 0.32 | 0.21 |
| "Take a mutex, a branch and a shared line out of finding a page" | `roam`: finding pages; heads | 2.4; 0.79 | 2.0; 0.58 |
| "Pass over folded changes without the page index's mutexes" | `tangle` | 1.06 | Not measured |

Together that is 1 to 2% of the server, and 11% in `keys` on Intel.

## Tried, or left alone

| | |
|---|---|
| A page stays live only after three reads | Keeping live pages fell from 0.70% of `yard` to 0.33%. Its cost in the other profiles was not measured, so it was not kept |
| The mark | Its `rename` is 2% of `yard`, all in the kernel. The cheaper marks of [entry 155](155-one-log-pipeline.md) weaken a promise |
| Folding | Over half of it is memory traffic and the write: an image and its redo are read, and the result is written, copied and checksummed. The rest is flat |
| A design check's thread | 7.7% of `yard` at full size, of which finding and building pages is 1.1. The rest is copies, TLS, the kernel and the session's latch |
| Telling a commit when there is room | **Not done:** it still asks every millisecond. Room comes from the throttle's clock, the cleaner, the log and the standbys, and a missed event would hang it. It asks only while it waits |

## A database larger than memory

`yard --drift 20` at 0.18 of peak, with 1 GB of data in 512 MiB, in two alternating pairs. The tails follow what the host withheld.

| | Server µs | Edit p99 | View p99 | CPUs withheld |
|---|---|---|---|---|
| 0.4.0 | 150, 140 | 5.5, 3.6 | 2.0, 1.2 | 0.18, 0.01 |
| After the first six changes above | 141, 137 | 4.7, 4.6 | 1.6, 1.5 | 0.29, 0.30 |

So it takes no more CPU than 0.4.0 now, and these runs cannot say whether its tail is still longer. At that size the allocator has no caches, and takes 15%, which T9's 4 GiB would not.

## A slow disk

`strake-store-driver --iops 500 --mb-per-second 200`, built at `-O1`, once each and straight after its load, which leaves the backlog at its limit. In the first 50 s, 0.4.0 did 2,110 commits a second and this code,
with [planned folding](182-planned-folding.md), 2,210. Both wrote 2.1 bytes for each of log, and both fell behind the 4,000 that were offered. So it is no worse, but this is not T6's ten minutes of `yard`, which were not run.

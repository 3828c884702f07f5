# The six kinds of day, with the read path and the work on contention

`bench/scripts/yardstick --seconds 10` at peak, on a quiet 32-core AMD EPYC virtual machine with the server on 8 cores. The builds took turns, three times, in two sittings.
*Before* is 7ebf47e. *Read* is c8fb65f, with the read path and the one log. *All* is d61c8ad, which adds entries 41, 42 and 45 to 51. No answer was wrong.

| | Code | Done, % | Edit p99, ms | Trips | Rerun, % | Server µs | Client µs |
|---|---|---|---|---|---|---|---|
| `yard` | Before | 100 | 3.80, 4.33, 4.59 | 0.38 | 0.01 | 64, 61, 62 | 148, 147, 150 |
| | Read | 100 | 3.60, 4.46, 3.47 | 0.42-0.46 | 0.02 | 74, 77, 69 | 167, 179, 156 |
| | All | 100 | 4.00, 4.13, 4.00 | 0.42 | 0.02 | 75, 77, 73 | 171, 178, 171 |
| `spatial` | Read | 40, 39, 40 | Over 10,000 | 6.2-7.0 | 34-53 | 487, 486, 493 | 809, 800, 808 |
| | All | 68, 51, 68 | Over 10,000 | 2.0-2.2 | 28-49 | 219, 263, 222 | 366, 436, 385 |
| `tangle` | Read | 69, 71, 67 | Over 10,000 | 1.84 | 18-19 | 287, 274, 297 | 395, 392, 422 |
| | All | 84, 72, 82 | Over 10,000 | 1.46 | 4.6-5.2 | 243, 276, 244 | 368, 396, 355 |
| `share` | Before | 16, 23, 25 | Over 10,000 | 5.0 | 0-7 | 967, 776, 698 | 1,522, 1,166, 1,083 |
| | All | 106, 100, 100 | **1,174**, 6.29, 6.82 | 1.27 | 0.02-0.5 | 159, 146, 149 | 407, 353, 362 |
| `roam` | Before | 23, 22, 22 | Over 10,000 | 6.2-6.6 | 0-1.4 | 703, 690, 736 | 985, 927, 960 |
| | All | 52, 41, 49 | Over 10,000 | 1.6 | 1.8-2.6 | 299, 304, 275 | 378, 388, 374 |
| `keys` | All | 21, 26, 31 | Over 10,000 | 5.4-6.6 | 16-63 | 860, 730, 634 | 1,648, 1,379, 1,186 |

In the first turn of the last three profiles, the host withheld about 300 s of CPU from each build, and in the others 16 s at most.

At half of peak, in one run on a shared machine, `share` took 1.28 round trips and `roam` 1.62. Both completed everything, but `roam`'s bursts took its edit p99 to 336 ms.

**The work on contention was kept, though it costs `roam`,** which completed 63-70% [without it](39-the-read-path-measured.md). Neither build carries `roam`, and
`share`, `spatial` and `tangle` all gain. Most of its changes were timed by themselves only in single runs at half scale, and half scale hid this loss.

## What binds `roam`

The cause of the loss was **not found**. These are single runs at peak on a shared machine, with the switches of 2f16e94, over seconds 14 to 26.

| | Done, % | Server µs |
|---|---|---|
| All | 68 | 278 |
| No redo in notices | 71 | 269 |
| No priorities for threads | 70 | 266 |
| No CPU set aside for the log | 63, 71 | 291, 277 |
| At most 32 second chances in an eviction | 60 | 281 |
| That, and the indexer on the log's CPU | 70, 75 | 258, 258 |

None is outside the noise, so none was kept. Without the crowded workers' order it was 64% against 55%, on a busier machine. Over seconds 16 to 40 the loss did show:
54%, against 72% for eb7af37. That build has eight workers and not seven, and its indexer took 26% of a core and not 44%.

What the traces do show:

- Workers are never idle, yet run only 55-90% of the time. Eight of them were blocked for 2.8 s of 16, and preempted for 1.6.
- Nine blocks in ten are at a mutex of `PageIndex`'s 64 shards, in `recipe`, `remember`, `find_redo` and `changed_between`. The core is not what they wait for.
- Four fifths of the blocked time is in waits of over 1 ms, which suggests a holder that has lost its CPU. A reply has about 30 pages, so one such holder soon stops every worker.

So the next things to try are building a changed page without its shard's mutex, and keeping other threads off the workers' CPUs. Even then it takes 260 µs where 235 are to be had.

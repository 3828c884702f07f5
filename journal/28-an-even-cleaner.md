# An even cleaner

**Problem.** Three faults were left after [the cleaner got four threads](26-the-cleaner-was-the-limit.md). Four times peak
stalled within five minutes. A disk capped at 200 MB/s stalled for seconds. And under lasting overload the page file
kept growing.

**How we knew.** We printed each second's waits beside the cleaner's lag, its CPU and the bytes written. On average
the cleaner had enough CPU and disk in both of the first two cases. But its lag has only a second or two to spare, and
its work came in bursts, one for each design check that ended.

All runs are `yard` with checks on one machine, and single runs unless it says otherwise. Waits are in ms.

## Four times peak

When a check ends, half a million pages have old versions to drop. That took a thread for a second, and compaction then
took another, since the live bytes had just fallen by a quarter. Folding got what was left, and the lag went from 84% to its limit.

| Change | Result |
|---|---|
| Compaction aims at the recent peak of live bytes, for which the file has room already | **Not enough.** Most of a 160 s run stalled, and edit p99 was 2,886. The burst moved to just before a check ends |
| Drop two pages' old versions for each page folded, and more only when folding is not due (`5c56554`, `39bcfa4`) | The lag stayed within 78-87% for 130 s, and edit p99 was 10.5. The host was quicker than for the row above |
| Checksums use the processor's widest vectors (`a5532c3`), with wider prefetching | Cleaner CPU 24.7 s against 26.0, both builds running at once. Checksums had been 9% of its profile |

**That pass did not repeat.** Five minutes on `39bcfa4` failed, with edit p99 5,503, while the host withheld a tenth of a CPU. One stall
began when the cleaner had all the CPU that it could get, and another with a purge of the heap. Timed alternately against `47c40b8` in that
spell, for 40 s on a server just started, both stalled: edit p99 3,758, 528 and **1,242** against 4,563, 3,355 and 1,007. So more headroom
is not shown. The lag does stay within 81-86% at 3.5 times peak. At peak, alternately, edit p99 was **2.1**, 1.7 and 2.6 against 2.0, 2.9 and 2.8.

**Tried and dropped.** None was committed.

| Option | Result |
|---|---|
| Prefetch whole chains before placing, pruning and compacting | No gain beyond the checksums'. Its share rose from 3% to 9%, and theirs fell by about as much. The misses are probably in address translation, which prefetching does not hide |
| Two more cleaners in the idle class, on the network threads' CPUs | **Worse:** 416 MB/s of pages against 518, switched every second at 5 times peak |
| Scanning threads at a lower priority, or kept to the store's CPUs | Median second's edit p99 at peak 3.1 and 3.1 against 3.0; at 3.5 times, 7.8 and 8.7 against 7.8 |
| Choose slabs by age as well as emptiness (four formulas), or by how slowly they empty | Bytes of pages for each of log, on a fifth-size model: 1.33-1.35 against 1.34. With long checks, **1.41-1.48** against 1.37 |
| Let the file grow to 1.4; 1.6 times its live bytes | 1.33; 1.26 against that 1.37. Not worth the disk |
| For a lone check, other sizes of the scan's window | Batches of 16 pages read 2.2-2.4 million objects a second. Larger ones read 2.7-5.5, and the present ones 2.2-4.9: no clear gain |

**What limits it now.** At 5 times peak the network threads and clients can still catch up at 6. The cleaner cannot: the
server writes 1.0-1.1 GB a second, where this disk takes 1.5 with nothing else to do, and the store's two CPUs are nearly full.
A folded page costs 20 µs, of which copying is 13% and nothing else over 9%. At 4.5 most seconds missed the limit for views,
and we stopped the run after its third stall. To go further, the store must write fewer bytes: more memory for the backlog, or images that
hold only what changed. We built neither.

## A disk at its limit

At peak the log and the pages need 190 of T6's 200 MB a second. Whenever compaction ran, the disk was full, and each force
queued 25 ms behind the cleaner. That is longer than the hottest object's turn can take, so its queue grew for as long as it lasted.

| Code | Reads/s allowed | Seconds | Edit p99, max |
|---|---|---|---|
| `47c40b8` | Any | 70, twice | 377, 5,300; 151, 3,117 |
| Compaction aims at the peak | Any | 110; 90 | 134, 2,038; 52, 154 |
| While spaced forces stall, fold only at the gentle rate (`5c56554`, run at `0ab1550`) | Any | 110 | 29, 127 |
| The same | 500 | 400 | **13,959**, and 0.3% failed. Slow checks keep 12 GB, and compaction alone took what folding gave up |
| Stop folding instead, until the lag is 85% | 500 | 270 | **193, 10,417.** Steady once settled, but it also stopped the gentle start, and the first wave then stalled |
| Keep the gentle rate, and charge compaction's writes to it (`05c16f8`) | 500 | 260 | 28, 451, on a fresh model, which is easier |
| `39bcfa4` | Any | 600 | 24, 309, also on a fresh model |

**Few reads are still not solved.** The first row for 500 reads failed from about 190 s. On an aged model, `39bcfa4` held for 7 minutes. Then commits
stopped for most of a minute, and 12% of the run's edits failed. The file had crept up to its bound, and the cleaner was writing 7 MB/s. So folding
was probably held back for compaction, whose reads queue behind the checks'. We have no profile. Giving the cleaner's reads precedence
over scans is what we would try next.

**An untested guess.** We suspected the four threads. We never ran two under the same cap: three servers side by side
all stalled on the real disk beneath, which showed nothing.

## The page file

Folding waited only while another thread was compacting. The thread that had just compacted then folded, and on a slow disk
one fold writes more than one slab gives back. With 1.2 GB live, 256 MiB of memory and random patches, the file had reached 1.55 times its live
bytes in 100 s, and with the changes above it reached **2.0** in 70. Folding now waits for as long as compaction has work (`0ab1550`). The
file stayed at 1.46 from 30 s to 90 s, and the server committed 580 a second where it had done 310.

A reading by another model found two faults in all this before any run did. A file that had shrunk could pass its bound while compaction
still aimed at the old peak. And a fixed, small ration of pruning could fall behind for good, which would have suspended the limits on old
versions. `39bcfa4` fixes both.

## A test that failed once

`Serve.ExitsWithTheReasonWhenAForceFails` found a server that had stopped without naming the file. A second thread had met the failed
store, and raised the alarm before the first. The store now repeats the first failure's reason (`5c56554`). The test is unchanged.

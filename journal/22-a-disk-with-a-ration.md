# A disk with a ration

**Problem.** On a disk capped at 500 writes a second, even the floor's median edit took 40-50 ms, and
Strake fell behind. We had put that down to the disk. Timing each force showed that most took 3 ms
and a tenth took 85-100. The cap is a ration for each tenth of a second, as a cloud volume's is. The
log spent it in a burst, and then log and cleaner both waited for the next.

`yard` at peak for 60 s, with the server's control group capped at 500 writes and 200 MB a second:

| | Forces/s | Edits/s | Edit p50 | Edit p99 |
|---|---|---|---|---|
| Force flat out (`d33f3a6`) | 18-212 | 3,405 | 285 ms | 30 s |
| Space the forces; write in 2 MiB pieces; force images once for each checkpoint; no zero-filling (`9dbc735`) | 100-140 | 4,005 | 9.7 ms | 14-40 ms in most seconds |

The second run still fell behind for 16 s, while the cleaner worked off the bulk load before it and
the disk's 200 MB/s were the limit. The four changes were timed together.

**Options for the gap.** A fixed timer would cost every fast disk. A gap equal to the mean force
settles where half of the time is still spent stalled. We let it grow while forces stall, and shrink
when they stop.

**What went wrong.** The first version took any stalls for a ration. Deleting gigabytes of spare log
stalls a disk that discards, so the gap rose to 10 ms and stayed for a quarter of a minute. In one run at
peak, the median edit took 4.6 ms in place of 1.4. Since `e5b7788` the gap stays near the rate that the disk has really granted, it shrinks at once
unless the stalls come back, and space is given back slowly.

## At full size

`yard` at peak on 20 million objects, with checks, for 10 minutes after 25 s of warm-up. The server had
8 cores and 24 GB of disk, and the clients four machines of 8 cores. All were virtual AMD EPYC machines,
joined by tunnels that use their cores. The disk took 500 writes and 200 MB a second, and gave 200 MB a
second of reads besides. Each row is one run, on the model as earlier runs left it. None gave a wrong
answer. Waits are in ms. "With the second ramp" is `d1600b8` and the change in `25874a8`, and no other.

| Reads/s allowed | Code | Edits/s | Edit p50, p99, max | Log, GB | Checks, objects/s |
|---|---|---|---|---|---|
| Any | `d1600b8` | 4,001 | 9.7, 92, 9,077 | 1.9-2.0 | 299,600 |
| Any | With the second ramp | 4,000 | 10.5, 43, 274 | 1.9-2.0 | 299,800 |
| Any | The floor, 45 s | 3,995 | 52, 143, 343 | | |
| 500 | `d1600b8` | 4,002 | 9.7, 86, 3,800 | 1.7-2.0 | 23,300 |
| 500 | With the second ramp | 3,521, and 12% unfinished | 38, 163,000, 232,000 | 1.5-2.6 | 21,200 |
| 500 | The floor, 30 s | 3,968 | 52, 180, 492 | | |

The second run made about 100 forces and 450 writes a second, of 180 MB in all, and 4,900 reads. The floor
forces flat out, and so waits longer.

**The first wave.** The first run's long waits all came in one spell of 14 s, as folding began. After a
quiet spell nearly every change costs a whole image. The cleaner wrote 124 MB/s, where it later needs
100, which filled the disk's 200, and forces fell to 25-30 a second. Two shorter runs stalled at the
same moment.

A lower ceiling on the cleaner would only bring the backlog to the mark where it runs flat out, and
moving the whole ramp down would shorten the backlog for good, which costs writes. We tried neither.
We added a second, gentler ramp from zero, for slow disks only, which meets the first about where the
backlog settles. The wave then peaked at 106 MB/s.

**Few reads are not solved.** With 500 reads a second, a check takes four minutes or more, so old
versions reach 12 GB and the disk nearly fills. Snapshots then expire (`9b43aa3`). The fourth row's run
went on at full rate. In the fifth's, about 30 s later, page writes fell to 55 MB/s, the backlog reached
its limit, and commits ran at 1,100-4,000 a second for 200 s. It then did 4,700 a second, too late for the
clients' queues.

Reads were at their cap throughout, and writes far below theirs. So the cleaner was probably waiting
for reads behind the checks: compaction's at first, and then those of pages that the longer backlog had
pushed out of the cache. We have no profile. The gentler ramp does not apply to a backlog that long,
but one run of each version cannot clear it.

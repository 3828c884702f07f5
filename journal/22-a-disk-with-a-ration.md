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

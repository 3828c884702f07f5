# 271 A cluster forces the archive's end

## The problem

[Entry 76](76-the-archive-across-a-failover.md#one-round) let a cluster confirm a commit once the archive's tail had it, and forced `.end` about once a second. A reader therefore took all that the tail had.
That could be a group which never became durable, so a restore had a commit that the cluster called aborted (KA9). And damage in the last second looked like a torn write, so a restore ended early and exited with 0 (KA14).

## The options

| Option | Verdict |
|---|---|
| Force `.end` only under `archive-required` | It keeps both ways of reading an archive alive, and leaves the default wrong |
| Have each group in the tail say how far the log was durable before it | One round, but nothing speaks for the last group, and that is the one in doubt |
| **Force `.end` before each acknowledgement, as a single server does** | Chosen. The writer has one path, and the seeds' checker loses its two excuses for clusters |

The reader and the successor still understand an end that lags, since release 0.5.0 wrote those.

## What it cost

0.5.0 and the new code ran in turn, three times each. Three members and 100 clients shared four CPUs of a machine that was busy with builds, so the noise is large.
`bench/scripts/failover --force-ms 0.35 --objects 300000 --clients 100 --memory 512MiB --seconds 8 --load LOAD yard`, with the folders on disk. No answer was wrong, and the archive never fell behind.

| Edits, in ms | Before | After |
|---|---|---|
| p50 at 0.01 of peak | 2.49, 2.82, 2.23 | 3.08, 3.80, 3.60 |
| p99 at 0.01 of peak | 10.2, 9.7, 6.4 | 9.4, 14.4, 10.7 |
| p50 at 0.1 of peak | 3.54, 3.54, 3.15 | 3.80, 2.95, 3.67 |
| p99 at 0.1 of peak | 13.1, 14.2, 12.1 | 11.3, 8.1, 10.2 |

So a lone commit takes 0.6 to 1.4 ms longer here, of which one simulated force is 0.35 ms. Under more load the difference is within the noise. The peak was not measured: the log waits for both rounds before its next group, so groups will be fewer and larger.

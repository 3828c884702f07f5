# `share`, `spatial` and `roam` at peak

`bench/scripts/yardstick --seconds 10` on 33f9f23, three runs, on a quiet 32-core AMD EPYC virtual machine with the server on 8 cores. That commit has
[41](41-a-short-cut-to-the-newest-image.md), [42](42-notices-with-their-redo.md), the log's own CPU and the new waits for locks. No older version took turns with it. No answer was wrong.

| | Done, % | Edit p99 | View p99 | Trips | KB sent | KB lacked | Rerun, % | Server µs |
|---|---|---|---|---|---|---|---|---|
| `share` | 100 | 12.3, 8.65, 7.47 | 4.13, 4.00, 4.00 | 1.26 | 2.9 | 1.6 | 0.02 to 0.05 | 155, 154, 155 |
| `spatial` | 56, 71, 79 | Over 10,000 | Over 10,000 | 2.07, 2.03, 1.83 | 17 | 11 | 46, 38, 33 | 249, 231, 205 |
| `roam` | **45, 36, 42** | Over 10,000 | Over 10,000 | 1.59 | 22 | 13 | 2.0 to 2.3 | 357, 374, 378 |

`share` is carried. The other two are not, and both fall behind during the warm-up.

**`roam` is worse** than the 63-70% of [39](39-the-read-path-measured.md), and some of its transactions timed out. We do not know which change did that. Runs at half scale
completed everything, and so hid it. By these figures the server uses only 4.6 to 5.5 of its cores in both profiles, where `roam` had used 7.3. So something serial now binds, and
not the CPU in all. No profile was taken at this size. The suspects, none of them tested:

- The order in which a crowded worker takes its work.
- The one thread that posts notices and publishes commits. Clients now keep more copies tracked.
- Threads of low priority that lose their CPU while they hold a page's mutex, now that seven workers share seven CPUs with all but the log.

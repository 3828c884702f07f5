# Failovers at peak

**Question.** [Entry 60](60-hosting-a-member.md) had one rough run at half of peak. Do T19 and T25 hold with 2,000 clients at peak?

`bench/scripts/failover --period 8 --warmup 4` at 8792797, three times, on a quiet 32-core virtual machine. The three servers shared 16 cores and **one disk**, which therefore took
three times a server's writes. No answer was wrong.

| Fault | Longest gap, ms | Target | Edit p99 from the fault on, in the second run, ms |
|---|---|---|---|
| None | 54, 6, 94 | | 6 to 11 |
| The primary freezes | 1,062, 950, 991 | 1,500 | 1,443, 654, 9, 12, 21 |
| The primary is killed | 1,010, 965, **2,016** | 1,500 | 1,510, 12, 25, 24, 25 |
| A standby freezes | 17, **361, 329** | 300, or 1,000 if it led etcd | 377, 394, 1,208, 822, 69, 24 |
| A switchover | 45, 38, **255** | 200 | 294, 24, 30, 13, 9 |

Whether the frozen standby led etcd was not recorded. In the first run it was probably out of sync already.

**T19 is not shown to hold.** Only the second run carried the load. With no fault the first had an edit p99 of 51 to 159 ms, and the third up to 1,913. They ended with 4,035 and 2,441
transactions failed or unfinished, which the script does not tell apart. The third's kill came on top of a backlog of 2 s. The cause was **not found**. The shared disk is the suspect, since
[five machines](78-the-cluster-on-five-machines.md) at half the load were back to their level within 2 s.

A switchover's two slow seconds were one in the first two runs, at 294 and 302 ms. Nothing was changed for it.

An empty standby had 8.0 GB in sync after 37.7 s, once. That is 212 MB/s, which meets half of T20. Edit p99 rose to seconds, which misses the other half.

**T25.** With an archive on the same disk, edit p50 was 46, 5.4 and 5.5 ms, in three runs of 8 s that followed the others. The first was the archive's first start. The only sound figure without one is
the second run's 5.5, which includes its faults. So the archive's cost seems small, but was not measured in turns.

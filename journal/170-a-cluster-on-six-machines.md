# 170. A cluster on six machines

**Question.** On one machine the members share a page cache and a link with no limit, and their forces are mocked. So it cannot show whether T31, T18 and T19 hold when each member has its own disk and link.
Nor can it show that the [one log pipeline](155-one-log-pipeline.md) keeps every acknowledged commit through power cuts that really drop unforced writes, at the highest load that the links carry.
Three servers and three machines for clients, of 8 cores each, are the fewest that can offer the peak.

**Setting.** Six virtual machines of 8 EPYC cores, at 486ec277 in the default build. Their traffic goes through tunnels that use those cores, with a round trip of 2 ms, and speeds vary much between runs.
`yard` ran on 10 million objects, since the disks hold 8 GiB, with 2,000 clients and one design check. The machines share no folder, so there was no archive. `share` and `spatial` were not run.

## Waits

Edit p50 / p99 in ms, one run of 10 s each. The systems did not take turns. Each did all but 2% of the work offered, and no answer was wrong.

| Multiple of peak | 0.25 | 0.5 | 0.75 | 1 |
|---|---|---|---|---|
| A single server | 5.1 / 16 | 5.8 / 21 | Not run | 11 / 48 |
| The cluster | 7.9 / 705 | 11 / 36 | 19 / 134 | 14 / 180 |
| The floor of three | 5.8 / 23 | 30 / 705 | 138 / 4,698 | 90 / 2,684 |

The cluster's 705 is one bad second, and its other seconds were at 15 to 30 but for one of 176. **T31 and T18 are missed here, and the floor misses them too.** It is even slower than Strake above a quarter of peak,
which was not looked into. So these links say little about waits. They do show that the cluster keeps up with the peak's work over real links.

## Faults

One run of 225 s at three quarters of peak. A silent loss cuts the machine off first, so that nothing answers with a reset.

| Fault | Longest gap between commits, ms | Waits were normal after |
|---|---|---|
| The primary loses power, in silence | 966 | 43 s |
| A standby that was out of sync does, during that backlog | Under 100 | |
| The next primary does | 991 | 37 s |
| A standby loses power, as that backlog ends | 305 | Its return began another backlog |
| A switchover, during that backlog | 114 | Never |
| All three lose power for 3 s | 5,777 | Never |

**Nothing was lost.** 684,254 edits were acknowledged, and the audit found them all. But 47,859 transactions ran out of time, so **T19 is missed** in all but its gaps.

| What went wrong | Evidence |
|---|---|
| A returning member's catch-up fills the primary's link | The log phase is 100 to 270 ms for ten seconds, where it is usually 8 to 15 |
| The backlog then outlasts its cause | With the log phase at 10 ms again, about 55 commits a second each wait 4 to 10 s for locks. They are the edits of the hot page, which gets 75 a second over forty objects |
| A healthy standby is dropped as far slower than the other | 21 times in six minutes, eight of them before any fault. Each return begins another catch-up |

[The run on five machines](78-the-cluster-on-five-machines.md) had seen the second and third in mild form, at half of peak.

# 228. The cluster on six machines, again

**Question.** [The last run on six machines](170-a-cluster-on-six-machines.md) lost nothing, but backlogs lasted 37 s or more after a failover, 47,859 transactions ran out of time, and a healthy standby was dropped 21 times.
The cures for [the hot page](191-false-turns.md), and for [catching up and dropping](201-what-a-cluster-adds.md), have run only on one machine and in the simulator. Do they work when each member has its own link and really loses power, and do T18, T19 and T31 then hold?

One machine cannot say. Its members share a link with no limit, so a catch-up fills nothing, and a kill drops no unforced write.
Three servers and three machines for clients, of 8 cores each, are the fewest that can offer the peak, and are what the last run had.

**Plan.** The same experiment, once: waits at half of peak and at peak for a single server, the cluster and the floor, and then one run with faults at three quarters of peak.

**Answer.** Nothing was lost, and a returning member now catches up from the other standby. **T18, T19 and T31 are missed.** Healthy standbys are still dropped, and the hot page's backlog still outlasts its cause.
The machines were too disturbed to show how soon waits would be normal at three quarters of peak.

## Setting

Six virtual machines of 8 EPYC cores, at 69f236e7 in the default build, for 23 minutes. Their traffic goes through tunnels that use those cores, with a round trip of about 3 ms, where the last run had 2.
`yard` ran on 10 million objects, with 2,000 clients, one design check and no archive. `share` and `spatial` were not run.

**The hosts withheld up to 5 of a server's 8 CPUs,** and the amount changed by the minute. Every run had a machine that lost more than one, which [makes it disturbed](../docs/benchmarks.md#run-it).
The last run did not record this, and its build was not run again here. So the two runs' waits do not compare, and this one neither shows a regression nor rules one out.

Three things departed from the plan. Every run is below.

- The single server ran twice, because its first figures were far worse than the last run's.
- After the cluster's first runs, the two servers that had lost most CPU were exchanged for new machines, with `strake cluster replace`. That worked, but bought nothing: the quiet third became the worst.
- The cluster was overloaded at three quarters of peak before any fault, so the faults were run again at a quarter.

## Waits

Edit p50 / p99 in ms, in runs of 10 s. In brackets are the CPUs withheld from the single server or the primary. Where a share is given, only that much of the work was done. No answer was wrong.

| Multiple of peak | 0.5 | 0.75 | 1 | Last run, 0.5 | Last run, 1 |
|---|---|---|---|---|---|
| A single server | 35 / 176 (3.1) | | 37 / 2,282 (1.7) | 5.8 / 21 | 11 / 48 |
| Again | 14 / 37 (1.4) | | 12 / 65 (0.6) | | |
| The floor of one | 5.2 / 16 (1.5) | | 5.2 / 18 (1.2) | | |
| The cluster | 35 / 143 (1.2) | 79% (3.0) | 73% (2.1) | 11 / 36 | 14 / 180 |
| After the exchange | 47% (5.0) | | 73% (2.4) | | |
| The floor of three | 13 / 29 (1.7) | | 77% (3.0) | 30 / 705 | 90 / 2,684 |

Last time the cluster did the peak's work. Here neither it nor the floor of three did.

## Faults

A silent loss cuts the machine off first, and it starts again after 4 s. Waits are normal once each second's edit p99 is within three times the median before the fault.
The runs lasted 180 s and 170 s, against 225 s last time. In the first, edit p99 was already 2 to 8 s before any fault, and the primary lost about 2 CPUs to its host.

| Longest gap between commits, ms; waits normal after | Last run, 0.75 of peak | Now, 0.75 | Now, 0.25 | T19 |
|---|---|---|---|---|
| The primary loses power, in silence | 966; 43 s | 1,147; not before the next fault | 1,048; 3 s | 1,500; 5 s |
| A second time | 991; 37 s | 1,091; likewise | 1,105; 3 s | |
| A standby does | 305 | 249; likewise | 241; within 1 s | 300 |
| A switchover | 114; never | 164; likewise | **268**; 1 s | 200 |
| All three lose power for 3 s | 5,777; never | 6,848; 30 s | 6,331; 11 s | |
| Transactions that ran out of time | 47,859 | **401** | 0 | 0 |
| Standbys dropped as far slower | 21 in six minutes, over all runs | 4, one in the warm-up | 3 | |
| Edits acknowledged, all found by the audit | 684,254 | 554,171 | 174,960 | |

The fall to 401 is not a measured gain. This run was shorter, and its backlog had drained by the end, while the last one ended in a backlog. Edit p99 reached 75 s in its worst second.

## The three cures

| Cure | Outcome |
|---|---|
| The standby in sync sends the old log | **Works.** All six members that returned alone caught up that way: in 12 to 19 s at 0.75 of peak, and 2 s at 0.25. At 0.75 that standby sent up to 110 MB/s. The primary mostly sent 85 to 135 meanwhile, against 145 to 200 with both in sync |
| No false turns at the hot page | **Not enough.** All 401 failures were hot edits. In the last backlog, with the log phase back at 6 to 16 ms, 40 to 90 commits a second were still slow for 9 s, and those logged had waited 2 to 6 s for locks. The queue did drain, with all three in sync |
| A standby is dropped only for long waits | **Not enough.** There were 15 drops as far slower in about seven minutes of load, and one more for a slow disk, with a gap of 621 ms. Many may be fair, since standbys were starved too. But three were of a standby that lost at most 0.1 CPUs to its host, while its primary lost 1 to 3. Two others came within a second of the member's return to sync |

The causes of those drops were not looked into, and no code was changed.

## Targets

| Target | Verdict |
|---|---|
| T18 | Missed as measured. At half of peak the cluster's best edit p99 was 143 ms, and the single server's 37. These machines cannot resolve its margin of 5 ms |
| T19 | Missed. The gaps for a lost primary or standby were met in all six cases, though not the goal of 1 s. One switchover of two was over. At 0.75 of peak updates failed and waits stayed long. At 0.25 none failed and waits were back within 5 s, though not to T18's |
| T31 | Missed. The peak was not carried, and healthy standbys were dropped |

Another run is worth its cost only on machines whose CPUs are not shared, with the older build taking turns.

# All in sync, or any two, again

**Problem.** 02f84ef [compared them](unreleased/39-all-in-sync-or-any-two.md) only in simulated time, and chose all in sync for a power cut that now needs `vouch` either way.

Both are in 3812f76, where `cluster::Settings::any_two` chooses. 298f80f removed the loser. With any two, a group is durable once all three have forced it, or once the primary and one standby have forced *and marked* it,
since two are too few to witness a log's end ([34](34-the-cluster-meets-one-servers-rules.md#the-logs-end)). The primary asks for marks when the third is 1 ms late. A takeover needs a second
trusted member with no better log, or the old primary's word on what was durable. The model has neither the marks nor that word.

**Method.** Three real servers with etcd, on 8 cores and one disk of a busy machine, and `yard` with a million objects and 500 clients at a fifth of peak on 8 more. A variant of `bench/scripts/failover`
gave each fault 3 s in a period of 6. A preloaded library delayed one standby's forced writes. The two took turns, three times. These are rough: the healthy row shows the noise.
No transaction failed or was wrong. Figures are ms, for each run.

| One standby | Longest gap: all in sync | Any two | Worst second's edit p99: all in sync | Any two |
|---|---|---|---|---|
| Is healthy | 23, 48, 10 | 21, 49, 16 | 20, 50, 6 | 22, 49, 10 |
| Takes 3 ms more for each force | 112, 17, 10 | 22, 16, 12 | 151, 20, 14 | 19, 15, 8 |
| Stalls 50 ms in one force of 1,000 | 52, 58, 52 | 18, 27, 13 | 46, 48, 48 | 16, 15, 5 |
| Freezes | 237, 224, 225 | 22, 42, 20 | 226, 222, 226 | 18, 44, 19 |

| In the simulator's scripts | All in sync | Any two |
|---|---|---|
| The primary is lost, and a standby restarts before it has been dropped | The other serves | Nobody serves without `vouch`, which an old or empty disk cannot have. Four scripts stall |
| Marks renamed for 50 commits, with three healthy members and tiny stores | 3 at most | 74 |

## Choice

**All in sync stays, though any two is clearly the quicker when a standby stalls.** It resumes unaided in more cases, and keeps a commit to one round of forces. Its cost is bounded: a frozen standby stops
commits for about 0.23 s, within the target of 0.3, and one that often stalls is [dropped](57-a-store-that-follows.md). One that stalls now and then, or is a few ms slower, shows in every client's p99.

The choice should be made again on separate machines, where stalls are not shared. On one disk, any two has little to hide.

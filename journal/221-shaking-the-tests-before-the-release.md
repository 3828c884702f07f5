# Shaking the tests before the release

**Problem.** The gate had failed six times on tests that fail now and then. Most tests with real processes that were added since 3562e76c had never been [shaken](52-shaking-the-tests.md),
and the product had gained compression, a window of updates and new rules for locks.

**Method.** Stalls of up to 500 ms, on the release's build, with 25 to 70 tests at once on six CPUs. Other work shared those CPUs and the disk.
Each run noted how idle the CPUs were, which was 1% to 35%. There were about 12,500 shaken runs. None showed a fault of the product.

| Tests | Rounds | Failures |
|---|---|---|
| 49 of the 61 that were new or changed | 100 | 0 |
| `Cluster.trail`, and the backup from a standby | 73 and 71 | 0 |
| The two dumps in `Cluster.readers` | 5 | 2 |
| `Alerts`, three of `InterruptedBackup`, three older formats of one test | 5 or 6 | 0 |
| 972 others, without `Machine`, `Cluster`, `Fork` and the link tests | 1 to 2 | 2 |
| The same and the new ones, with compression forced on | 1 | 0 |
| 556 of `Machine` and `Cluster` | 1 | 5 |
| 11 that count round trips or misses | About 45 | 0 |
| Ten link tests, after their payloads became random | 100 | 1 |
| 21 more that were added or changed meanwhile | 100 or more | 0, after the fix below |
| `revert_in_parts`, and `Gate` | 34 and 53 | 2 and 0 |
| 313 of archives and failovers, after most of the last fixes to those | 1 | 0 |

Two tests of `Machine.cpu_quota` need eight CPUs, and so were skipped. One of them had changed. Nothing was shaken under a sanitizer.

## Fixed

| Test | Cause | Now |
|---|---|---|
| `BK4ARestoreThatItsDiskFails...` | The restore and the server shared a fault that strikes once. The server used it up on its next log segment | The restore has faults of its own. 100 of 100 |
| `LimitedWriting.AnEditTakesNoMoreRoundTrips...` | It took 6 against an engineer's 5. A pause of 0.6 s ends the read lease, and a last writer that is still connected prevents retaining. Each gave 6 when forced | Each first edit must take exactly 3, and both accounts must reach exactly 5 on some new connection. It would miss a cost that came only at times, in a later edit. 100 of 100 |
| `Machine.unfinished_commands.putting_back...` | Compressed replies never reached the relay's limit | Its payload had just been made random. 100 of 100 |
| `Cluster.failover.caches_watches...` | Its new setup used `begin()`, and got `OutcomeUnknown` when a primary with a slow disk handed over: 1 of 52 | It uses `update()`. 100 of 100 |
| `Cluster.rotten_log.of_old_versions...` | The same `begin()`, for 300 MB. Found by reading | It uses `update()` |
| .NET's `CacheFolderTests` | Seven payloads repeated. The same steps in Python, 5 ms away, received 68 KB in place of 1,020 KB, and then 4.4 KB under a bound of a tenth. Found by reading | Every object differs |

A wrong guess about the round trips was that a slow handshake made the first fetch bring only part of a page. The client's code has no such rule.

## Left as they are

These bound a speed, and their limits were not changed. The unshaken runs were on the same crowded CPUs, and all passed.

| Test | Limit | Shaken | Unshaken |
|---|---|---|---|
| The two dumps in `Cluster.readers` | 60 s for a dump, which fetches 12,000 large objects one by one | Over it in 2 of 10 | 14 to 39 s for the whole test, in 8 runs |
| `Cluster.rotten_log.of_old_versions...` | 540 s | Over it, with the primary still serving fetches | 81 to 129 s, in 6 |
| `Cluster.full_standby.it_returns_once_an_import...` | 540 s | Over it, while the standby's store was being checked | 42 to 77 s, in 3 |
| `Machine.backup_outrun` | 50 s | Over it, as before | 13 to 17 s, in 4 |
| `Machine.memory.large_commits` | 160 MiB, if no commit pauses for 1 s | 327 MiB, with the CPUs 2% idle. The pause was not traced | Passed 4 of 4 |
| `Machine.unfinished_commands.revert_in_parts` | 60 s for a command that must time out | 52 s when timed, and over it in 2 of 34 | 25 s |
| `OnASharedLink.ASavePassesAPrefetch` | 10.5 MB arrive during a save | 12.2 MB in 1 of 100. In 36 more runs, 1.4 to 5.9 MB, rising with the save's time | 1.4 to 1.8 MB, in 12 |

The last is the nearest to its limit: its link runs in real time, so a force or a thread that stalls for 1.5 s during that one save fails it.
`AdministratorsDay.MetricsTell...` compares two counters from two requests, so a late split of a leaf could come between them. That never happened in 100 runs.

## Other changes to tests, checked by a model

All changes to `tests` and `.ci` from 69f236e7 to 4536bfd5 that touch an existing test were read. None loosens a check.
One narrows a workload: where edits are undone, drafts are now read only on the claim's connection, since [a claim knows only what that was sent](bugs/AB2-lost-claim-overwrites-an-undo.md).

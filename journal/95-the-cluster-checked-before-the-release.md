# The cluster, checked before the release

**Problem.** Revisions, the new restore and the scrub had never met a cluster of real processes. This is an independent test, by a model that wrote none of them.

## Method

Three members ran on six CPUs of one busy machine, each with a real etcd, its own network and its own ext4 image in memory. Seven client processes recorded each call, its
times and its answer, beside 100 clients of `yard`, which checks its own answers. Faults came singly, in twos and threes, or to all members at once:
kills, stops, power cuts that drop unforced writes, pauses, cuts one way and both, dead and frozen etcds, old, empty, frozen and full disks, rot in pages and in the log,
switchovers, `replace` and `vouch`. Five runs began with one member on a restored database, and the others joined under load. The scrub ran at its fastest.

| Promise | Checked by |
|---|---|
| P1, P7: nothing acknowledged is lost, and a returning member catches up | Each update also writes to a ledger. At the end each member leads in turn, and all must have the same |
| P2, P3, P6: strictly serializable, with no stale or partial answer | No cycle among versions, reads and real time, long views included |
| P4: a dead client's claims are free in 10 s | A script that kills and freezes holders, with and without a server's failure: 8.0 s at most |
| P5: an outcome never changes | Every answer against the last, and against the ledger |
| P7: service resumes unaided | A save during each single fault, and a whole cluster after each round |
| Claims and check-outs have one holder | No two holdings overlap, nobody writes past a check-out, and it outlasts failovers and restores |
| `add` takes effect once | Totals against the ledger, and against the versions in each whole state that was read |
| Watches miss nothing; uploads are whole; accounts hold | News against commits; the bytes; each added and revoked URL is tried |
| A revision is one state, and lasts until it is dropped | It counts as a view within the call that made it. Its digest, id and date are the same everywhere |
| `changes`, `changed_keys` and `revert` are exact | Against a comparison of two whole scans; against a digest of the file, dropped or not |
| A backup is one state, and with the archive has every confirmed commit | Each is restored and read. In runs with an archive, so is that, whenever all three are down |

The checker caught each of 16 planted errors, such as a lost commit, a read that is one version behind, a missing notice and a revision that changes.
Other scripts covered `force`, `dissolve`, new keys, the commands on revisions across a failover, copies of 500 revisions, and rot on one, two and three members.

## Runs

| Commit | Runs | `yard`, as a share of peak | Faults | Takeovers | Records | Breaches |
|---|---|---|---|---|---|---|
| 1c951ef9 | 4 | 3 to 5% | 231 | 126 | 288,602 | TR1 in two runs, and TR4 in one |
| aef23634 | 4 | 5 to 40% | 249 | 141 | 330,342 | None |
| c702c609 | 2 | 10%, in one run only | 128 | 80 | 139,261 | TR5 in both |

These runs include no commit after c702c609, and so not the fix of TR5. The run at 40% asked for 60%. This shows nothing about peak, separate machines or skewed clocks.

## Findings

| | What happened | Now |
|---|---|---|
| TR1 | A backup that resumed after a failover kept a revision that had been dropped. If its name had been given again, the restore had both, and the name led to the dropped one | Fixed |
| TR2 | Rot in a page that only a revision kept was read around, but never mended. Replacing the other two members copied it, and the revision was lost on all three | Fixed |
| TR3 | A standby that revisions have filled stays out after they are dropped | [Known](../docs/known-issues.md) |
| TR4 | `cluster replace` decides once whether anybody serves. If service then stops, it waits out its timeout | Known |
| TR5 | Three client processes crashed in the link's thread, so their watches missed all later commits. In one run the clients of `yard` could not start | 9ff28e8a fixes a race in connecting that fits this |

Two changes to the test followed from its first runs. `NotFound` for a file that is in neither compared state is right, and the checker had called it wrong.
And `replace` now gets 10 s instead of 60, and is repeated after exit 4 without that counting as a breach. So later runs cannot show TR4, which has its own test.

Twice a cut of just one link between two members stopped saves for 3 s, and once a primary that could not hear did for 3.5 s. The manual gives about 1 s for a primary.
In the one case that was looked into, etcd had lost its leader too.

## The backup that once hung

About 1,000 backups carried on across a kill, stop, pause, cut or switchover of the primary, and none hung.

With the stalls of `scripts/shake` at 500 ms, the two survivors depose each other every few seconds. A backup needs one view to last for a whole pass, so its files then
stop growing. Five were taken for hung and ended, and the one stack that was read showed an ordinary wait for pages. Of 28 that were left to run, all ended by themselves:
21 succeeded, and 7 gave up with exit 4 after 38 to 115 s. That may be what was once seen, but nothing proves it.

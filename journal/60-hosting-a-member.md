# Hosting a member

**Problem.** The [cluster of 02f84ef](unreleased/44-the-cluster-on-real-machines.md) replicated soundly, but independent tests, by a model, found faults around it, mostly
in how it ran etcd. Entries [33](33-old-disks-and-the-register.md) and [34](34-the-cluster-meets-one-servers-rules.md) have the design. This entry has what
building its outside decided, and where it departs from them. No rejected option was built.

| Question | Chosen | Rejected |
|---|---|---|
| Keeping foundings apart | Each has its own authority for certificates, so TLS refuses a late request or a stray voter | Only the token in the register's key, which does not cover changes of seats |
| Whose seat may be removed | Its own, and that of a replaced member, by the list that a quorum has just given | The list on its own disk, which may be old |
| Who dials a link | The member that wants to hear, so a name is believed only from its address | The sender, with a check by calling back |
| A held `Hello` | Stays a stranger, and is verified when the member serves | Verifying it twice, as entry 34 has it. Past 4,096 the oldest are turned away, and dial again |
| Can clients reach the primary? | The other members try its port each second | Counting sessions: an idle cluster has none |
| A folder from before the cluster | The URL names the *history* that is clustered | The cluster's id, which would end every URL at a `force` or a restore |
| A hung archiver | Holds the store by a loan that is taken back, and is left behind | Waiting for it, as 02f84ef did |

## Departures

**The first start.** F16.1 has `init` and `force` act on a running process. But the manual's steps, and the independent scripts, run them on a stopped folder. They
now leave a grant in shared memory, which the next start uses up. No disk can bring it back, which is the rule's point. A clean stop of a member that is still alone
passes it on. It names the newest commit, so an older log does not get it. A rollback that undoes only changes to accounts would pass. This was not model-checked.

**The archive.** Each primary first ran the single server's archiver, under its lock. [Entry 76](76-the-archive-across-a-failover.md) has what took the place of that.

## What went wrong

| Found by | Fault | Cure |
|---|---|---|
| Random faults on real processes | A deposed primary archived a commit that no standby had. Its successor took that for a lost commit, and halted the cluster | The archive counts only durable groups |
| Reading, and then a test | A commit was confirmed once durable, before the archive had it | Whoever publishes it waits for the gate |
| A test that failed once | A switchover just after a backup left the successor reporting that there was none | Every member sends what it knows of backups, not only the primary |
| The servers' logs | After `leaving`, clients dialed the old primary again within 125 ms | The successor has a second to itself. The gain was not measured |

## Measured

One rough run, before those cures: `bench/scripts/failover --objects 2000000 --clients 1000 --load 0.5 --warmup 3 --period 8 --memory 2GiB`. Three servers shared 8 cores
and a disk that other work was using. Nothing failed, and no answer was wrong.

| Fault | Longest gap between commits | Target | Edit p99 in that second; in the next four |
|---|---|---|---|
| None | 22 ms | | 7 to 32 ms |
| The primary freezes | 975 ms | 1.5 s | 1,208 ms; 10 to 44 |
| The primary is killed | 958 ms | 1.5 s | 1,309 ms; 9 to 27 |
| A standby freezes | 213 ms | 0.3 s | 226 ms; 29 to 62 |
| A switchover | 56 ms | 0.2 s | 268 ms; 20 to 210 |
| A standby is emptied | 247 ms | 0.3 s | 277 ms; 33 to 58 |

The empty member had 1,330 MB of pages in sync after 12.0 s, which is 111 MB/s against a target of 200. The copy and its recovery took 4.5 s. It waited 1.9 s to begin, and
5.2 s to catch up.

Only etcd 3.4.23 was run.

# 120. An independent test of ordinary transactions in 0.5.0

A model that had written none of it tested [protocol 6](112-a-protocol-that-can-grow.md), [the new ids](113-ids-that-can-be-checked.md), and the changes to locks, workers and
maintenance. It used the real programs, on a machine that was busy with other work, so the times are rough.

## Finds

### An aborted id was later called committed

The ledger looks for an id's ordinal, and also for its whole sequence, which 0.3.0 kept. A keyed sequence is `01`, a count and a hash, and a keyed ordinal is `01` and a count.
So the sequence of a session's first id is the ordinal of one between 2^27 and 2^28 attempts later.

Reading the code suggested it. On a real server the first id was called aborted, the connection began 154,492,801 updates in about two minutes and committed the last, and the first was then called committed.
The whole sequence is now looked for only if it has an earlier form. No release had this.

### A waiting split held up an idle server

Splits had begun to wait 0.9 s for each holder, so that they commit in a backlog. After 0.66 s a waiting commit bars readers, and inserters take the steps themselves once a leaf reaches 64 KB.
So updates that were slow by themselves delayed others who shared no key with them. Three writers filled a leaf for 4 s beside such updates, one run of each:

| Beside | | 0.4.0 | Always outwaiting | Outwaiting only in a backlog |
|---|---|---|---|---|
| 8 that read a key for 0.8 s | Slowest single insert | 0.03 s | 1.76 s | 0.03 s |
| | Slowest read by an update | 0.01 s | 0.40 s | 0.003 s |
| | Commits of 200 keys | 128 | 28 | 155 |
| 4 that write a key for 0.5 s | Slowest single insert | 0.04 s | 1.11 s | 0.02 s |
| | Commits of 200 keys | 154 | 16 | 120 |

| Option | Verdict |
|---|---|
| Bound the whole wait at 0.9 s | Not built. The split would fail, be retried, and bar readers each time |
| Give way once the holder answers | Not built. In a backlog, work that has begun is answered promptly too |
| **Outwait only if a worker has put fresh work off in the last 0.9 s** | Chosen. [Entry 119](119-begun-work-first.md) then removed the wait altogether |

This test did not confirm that the gain in a backlog stays. `yardstick --pause 3 keys` on a million objects could not tell the three apart: never outwaiting, always, and only in a backlog.
All recovered in 5 or 6 s at a load of 0.35 on two cores, and none did at 0.8 on six cores that others were using.

### A killed `etcd --version` ended a member

The load killed a member's children just as it started. It exited with 1, and said that etcd was not installed. A check that a signal ends is now repeated.

### Open: a short refusal after a restart

Half the objects of a full disk were erased, and the server was killed. Saves then got `StorageFull` for about 0.2 s after it had started, though two thirds of the disk could be reclaimed.
That was in 1 of 3 rounds, and in 2 of 3 on 0.4.0. Nothing was lost. The cause was not traced.

## What held

| Test | Count |
|---|---|
| A skippable or a required field in each struct of a `Hello` and of ten requests, and unknown requests, over TLS. Each did as the manual says | Every place, once |
| Damaged frames, beside an honest client. No crash, and `verify` passed | 15,401 |
| One database killed under load on 0.2.0, 0.3.0 and 0.4.0, and then: five kills during the upgrade, a rekey, an adoption, a cluster, three members copied afresh, and `dissolve`. After each, every id's verdict matched the data and its earlier answers | 2 runs of 10,000 ids |
| After `adopt --new-history`, a restore and a trial: earlier ids got `HistoryDiscarded`, and new ones the right verdicts | 300 and 500 ids each |
| Clusters of 0.3.0 and 0.4.0 killed under load and upgraded, with each member leading in turn. Those releases' backups and archives restored whole | 11,202 ids |
| Made-up neighbours of this release's ids got `Misuse` | Over 10,000 |
| A load against a reference model, built for 0.4.0 and run on the new library | 100 seeds, 852,212 answers |
| Filling, rewriting and erasing on a disk of 700 MB, with every object audited | 53 kills |
| Short views beside 150 long ones, on one core, in a program built for 0.3.0. The slowest took 0.09 s, and 0.07 s on 0.4.0 | 4 runs each |

## The promises under load

A load recorded what clients sent and got back from three members with an archive, and a checker held the record against the promises. It first caught 13 of 13 planted anomalies.
The faults overlapped: kills, pauses, cuts, power cuts, slow, full and failing disks, and restarts on old and empty disks. Each run ended with an audit of each member, and of restores.

| Seed | Programs | Faults | Commits | Reads | Anomalies |
|---|---|---|---|---|---|
| 1 | Before these fixes | 106 | 22,546 | 685,372 | 7 restores exited with 23, rightly: the load's machines shared their anchors. From then on each had its own |
| 2 | Before these fixes | 132 | 41,527 | 1,849,620 | The killed `etcd --version` |
| 2 | With them | 169 | 35,345 | 728,806 | None |
| 3 | With them, and half the clients shaken | 163 | 29,717 | 701,397 | None |
| 4 | With them, and mostly kills and lost disks | 112 | 18,097 | 696,256 | None |
| 5 | At ec405d3d | 106 | 41,102 | 926,846 | None |
| 6 | At 475ff644 | 97 | 59,577 | 1,299,936 | None |

## Not tried

Additions or damage in what a server sends to a real client, or members to each other; a slow sector beside a full disk; and deadlocks that a relay or an expected read closes, except as the load made them.

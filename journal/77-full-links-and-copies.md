# Full links and copies

## Heartbeats behind the log

**Problem.** One connection carried all that a member said to another, with up to 16 MiB of log in flight. On a link that takes over 0.35 s for that, the standbys heard no heartbeat in time, and
deposed a healthy primary (CC11). Only the chosen option was built.

| Option | Verdict |
|---|---|
| Count any byte as a sign of life | It stops the takeover. But the lease rests on answered heartbeats, so reads would still stop |
| Let heartbeats pass in the sender's queue | They would still wait behind a group of 4 MiB, the kernel's buffer and any lost packet |
| Datagrams | They need their own authentication, and another hole in the firewall |
| **A second connection** | Chosen. `lane_of` says which a message takes |

The empty `Append` in the log's own stream stays, since it shows a lost group, and its round trip is what paces a copy. A second, with no stream, renews the lease.
`Handover` goes with the reports: if a later report passed it, the standbys would begin an election of their own.

In a script, with a lane of 125 kB/s and a save of 400 kB, the lease lapses with one lane and never with two. In one run on real processes, with the primary's link held to 40 Mbit/s, a commit of
10 MB took 4.7 s, and the primary stayed. One standby was dropped as slow, since the two did not share that link evenly.

## The source of a copy

In an independent test, by a model, an emptied member began its copy six times, always from the primary. A primary that steps down closes its store, so it counted as a source that had failed, and was then passed
over for its successor. Now only a standby is passed over, and only once.

## What the cluster costs a single server

`yard` at peak, in three alternating runs of 10 s on a quiet machine. It costs nothing that shows. The later changes to the archive's writer were not timed.

| | Edit p50, ms | Edit p99, ms | Server's CPU for a transaction, µs |
|---|---|---|---|
| 7033d84, without the cluster | 2.06, 2.03, 1.97 | 4.33, 4.85, 5.64 | 80.0, 79.7, 78.3 |
| ddacc8b, with it | 2.00, 2.06, 1.93 | 4.46, 5.11, 4.33 | 78.0, 78.2, 74.4 |

## Left

- **T20.** [Entry 79](79-failovers-at-peak.md) has the one sound figure. In a rough run on a crowded machine, 3.9 s of 13.2 passed before the first piece, which is when the source checks its log. The receiver
  writes 128 KiB at a time, and waits for each. Neither was changed.
- A healthy standby with a cold cache is often dropped as slow just after it returns ([78](78-the-cluster-on-five-machines.md)).
- [Holding a group open](49-holding-a-group-open.md) still never begins on a member. Its writer starts the next group before the last is durable, which is before a hold could begin.

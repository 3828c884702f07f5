# A thousand machines

**Problem.** The cluster had failed over 22 times on real machines, under a check that allowed 0.1 s
between clocks. The one run on 999 machines had been [spoilt by its script](../24-many-machines.md), and the
floor had no standbys. The figures that came of this work are in `docs/cluster.md` and
`docs/performance.md`.

| Question | Chosen | Rejected, and not built |
|---|---|---|
| Real time, for the failovers | All recorders on one machine, so the check is exact | An allowance that is raised until the history passes |
| Real time, on many machines | Each brackets its offset from one clock five times a second. Times are moved to the middle, and the checker gets the two widest brackets: 4 to 6 ms, with machines cut off for 20 to 40 s | One offset for the whole run, though clocks had drifted by 0.1 s |
| How the floor replicates | Each commit goes out as it arrives, on an idle connection, to a plain floor | Sending groups from the log's thread, where each would wait for the last one's round trip |
| The load | 0.15 of peak | A quarter. On 100 machines the primary's link carried 60 MB/s, edit p99 was 197 ms against the floor's 29, and one slow spell left a queue that took 75 s to drain |

## The failovers

| Code | Load | Failovers | Switchovers | Gaps over 1.5 s | Edits that failed |
|---|---|---|---|---|---|
| `b3d7439` | 0.25 | 25 | 23 | 3 | 604 |
| `62a2ea4` | 0.15 | 33 | 32 | 5 | 0 |

Neither sent a member a copy that it did not need. In the first, a standby twice stayed behind for a
minute, and its catching up held commits for up to a second. That led to [pacing](55-catching-up-beside-the-log.md).
We took the long gaps for slow elections in etcd. They were not: the two that we traced began with two
members in sync, and the successor had to wait for the third to catch up. The pace has been corrected
since, and has not had this test again.

## The run on 997 machines

A thousand could be had, and three were servers. The first rehearsal on 100 hung, since machines that
had lost their power asked the dead primary's machine for the URL. The second needed no hand. The large
run then went through all three steps, and had one surprise that 100 machines had not shown.

Each part's audit reads about 17 MB on up to eight new connections, and all begin at once. That filled
the primary's link, its heartbeats came late, and a standby took over, whose link then filled in turn.
There were eight failovers in 33 s after the second step, and six after the third. About 1,200 of
4,400 blocks went unread each time. The recorders' audits all finished, and their history has no breach.

Faults took up to half a minute to reach all machines, so the partition of 20 s lasted about 40. That
is past the clients' timeout, and each of the 100 clients behind it failed one transaction. Before those
faults, the primary was handed back to its first machine under load, which raised edit p99 to between 1
and 5 s for five seconds.

## Seeds

| Code | One server | The cluster | Failures |
|---|---|---|---|
| `b3d7439` | 100,000 from 71,000,000 | The same | None |
| `ad1a1b6` | 100,000 from 72,000,000, less up to 75 after crashes | The same | Six crashes, and 27 complaints about check-outs |
| `153caea` | 99,000 from 73,000,000 | The same | 30 such complaints, and one log that did not open |
| `09d9d43` | 100,000 from 74,000,000 | The same | None |

The crashes released a page's image twice. Recovery had not settled a revision's kept image whose whole
extent the checkpoint lacked, so its space counted as free. `153caea` cures that. Of the rest, the last is open:

- **Told of a break in vain** (72009351, at `ad1a1b6`). A save was refused because its check-out had been
  broken, and afterwards the check-out was whole. In all 21 of that row a server had restarted or
  failed over in between, and the refusal had told of a break that was not yet durable. `a148e30` cures that.
- **Kept from what it had checked out** (72012642). In all six of that row the obstacle was the client's own
  claim, and in the one that we traced, one from its previous session. The workload was too strict, and allows that since `09d9d43`.
- **A forced group is unreadable** (`--cluster` 73013059, at `153caea`), on a member's disk that the
  simulator held to be good. The cause is not known.

## Wrong guesses

- The first check on 100 machines, and that on 997, reported watches told of writes that nobody made.
  Both times the histories of the machines that had lost power were still missing.
- At peak this version's edit p99 was 16 s over half an hour, and the first release's 138 ms on another
  server. On one server in turn, for 12 s each, they were alike: 107 to 193 ms, by client machine,
  against 103 to 247. The floor's median edit on the slow server was 9 to 17 ms. One short pair does not
  clear this version, though, and it asked for 0.79 pages a transaction against 0.52.

## Left open

- **A full link deposes a healthy primary.** Heartbeats need a way past the replies, or replies a limit.
- **The hottest object decides every slow run.** Once a turn at it takes 40 ms, its queue never drains.
  So T6 shows the network as much as the disk: `b3d7439`, on another server, made 4,001 edits a second with
  a p99 of 3 s, and 4,003 with reads capped.
- With `62a2ea4`, design checks expired on a disk of 24 GB where the first release's did not: 37
  restarts in half an hour. With a shorter tail for the log on small disks (`ad1a1b6`), six minutes
  still had four restarts, and two checks failed. That run carried the peak with an edit p99 of 103 ms.
- The audits should take turns, so that a large run can finish them.
- T8 at the standard size killed the server and emptied the system's cache, but dropped no writes. A true
  power cut, on 10 million objects and a disk of 8 GB, gave a first commit in 3.3 s and lost nothing.

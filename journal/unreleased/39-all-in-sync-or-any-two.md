# All in sync, or any two

**Problem.** Under F1 a commit waits for the slowest member in sync. The alternative counts a record as durable, and the lease as running,
on the primary and any one standby. A takeover must then seal all but one of the set and have them trusted, or else seal all of it, and it
waits out the latest heartbeat that any of those answered.

Both were built. Any two is e2fecc5, with its harness in `tests/rules/any_two_test.cpp`. It passed 600 seeds.

## Edit waits

These are in **simulated** time, so they show the protocols' shape and no real machine's. One client makes 3,000 edits, due every 10 ms and
timed from when they were due. A force takes 0.25-1 ms, and a message between members up to 0.2 ms. Waits are in ms.

| One standby | All in sync: p50 | p99 | longest | Any two: p50 | p99 | longest |
|---|---|---|---|---|---|---|
| Is healthy | 1.1 | 1.6 | 1.7 | 0.9 | 1.3 | 1.5 |
| Is 5 times slower | 3.6 | 5.5 | 5.6 | 1.0 | 1.5 | 1.6 |
| Stalls 50 ms in one force of 100 | 1.2 | 55 | 83 | 0.9 | 1.4 | 1.6 |
| Is 100 times slower, and is dropped after a second | 1.0 | 635 | 856 | 1.0 | 1.5 | 1.6 |
| Dies | 1.0 | 1.6 | 200 | 1.0 | 1.5 | 1.7 |

Neither hides a slow primary, since both wait for its own force. The two were not compared on separate machines.

## Who can take over

| After | All in sync | Any two |
|---|---|---|
| The primary dies | A standby | A standby |
| The primary dies, and a standby restarts | A standby | Nobody |
| A power cut that one machine does not survive | Either survivor | Nobody, as the harness shows |

Under any two a restarted standby may have been the only other holder of a commit, and nobody can tell that its disk is not an old one.

## Choice

All in sync stays, though any two is the quicker with a slow standby. A power cut that takes a machine with it is the very case that P7 is
for, and the only way on from that stall is `strake cluster force`, which starts a new history. What all in sync costs is 0.3 ms at p99
while disks are healthy, and a standby's hiccups when they are not. A standby that is dead, frozen or far slower is dropped.

A standby that is only a few times slower, or that stalls now and then, stays in sync and shows in every client's p99. If that proves
common, drop it sooner: a swap takes about 3 ms.

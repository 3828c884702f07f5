# What a cluster adds, and what it need not

A single server carried `spatial` at peak with an edit p99 of 9 ms, and a cluster [did not](127-where-the-time-goes.md#a-cluster). On [real machines](170-a-cluster-on-six-machines.md) a returning member
slowed every commit, and a healthy standby was dropped 21 times in 6 minutes.

## Finding it

At 0.4 of full size, with 4 cores for the primary and 2 for each standby, `spatial` was carried at 5.1 ms. Four kills at 0.55 were normal again after 1.9 to 2.7 s.
So my guesses, a cold successor and standbys that are short of CPU, were not borne out. `bench/scripts/failover --where` then showed this at full size:

| | `spatial`, in a cluster |
|---|---|
| An edit's typical wait for the log | 7.3 ms, against a single server's 1.6 |
| The primary's 8 CPUs: computing, kernel, idle | 3.0, 3.1, 1.8 |
| Its member's thread: running, waiting for a CPU | 0.41, 0.21 |
| Its archive's thread | 0.35, 0.15 |
| A standby's threads, on 3 CPUs | Under 1 |

The standbys idle. The primary is short of CPU, each group passes five of its threads, and commits hold their locks meanwhile. A backlog from the warm-up then lasted 12 s.

## One group for each round

A primary forced groups back to back, though its archive takes one round at a time, and that lasts until the standbys have the group. The extra groups
brought no commit to the archive sooner. Now the next waits for the round, as a single server's does. Without an archive nothing changes.

`yard` at 0.7 of peak on 4 million objects, in two alternating pairs. The host withheld 0.43 and 0.19 CPUs in the first pair, and under 0.1 in the second.

| | Back to back | One for each round |
|---|---|---|
| The primary's member, log, index and archive threads, CPUs | 0.85; 0.85 | 0.66; 0.67 |
| A standby's member, log and index threads | 0.44; 0.42 | 0.34; 0.35 |
| Log phase, typical, ms | 2.42; 1.57 | 2.06; 1.80 |
| Edit p99 | 11.5; 7.5 | 14.7; 6.7 |

It saves a fifth of those threads' CPU. I expected a shorter wait too, and on a quiet machine with idle CPUs it is 0.2 ms longer: sealing is no longer hidden behind the round.

## Fewer bytes

A group ends with padding and a block of parity, about 6 KB together. The standby now makes both. A small commit takes under 512 bytes of the link where it took 8 KB.
At 1,500 groups a second that is 9 of the 57 MB/s that each standby was sent. That figure is computed. Messages are also encoded straight into the channel, which saves a copy that took 5% of the member's thread.

## Catching up

The [pace](unreleased/55-catching-up-beside-the-log.md) never falls below 1.5 times the log's rate, or a member would never return. At 57 MB/s that is 93, beside 57 for the standby in sync and 45 of replies, on a link of about 160.

| Option | Outcome |
|---|---|
| A lower floor, or priority for the standby in sync | The link has about 55 MB/s to spare, which is the log's own rate. The member would never catch up |
| The standby in sync sends the old log | Built. Its link carries only acknowledgements that way, and it already keeps that log and sends copies |

My first version also left a working stream for the relay. A standby with a slow disk then lost the log that the primary held for it in memory, and took a whole copy.
So only a member that comes back asks. In the simulator the primary sends it under a tenth of what it lacked. This has not been run on separate machines.

## Dropping a standby

Four waits of 20 ms in one second were enough. They were compared with all waits for that standby alone, which are next to nothing otherwise. The drops bought nothing: edit p99 was 30 to 220 ms
by the second, with the standby or without it. Now the long waits must add up to a quarter of a second, and to half of the time for which it lacks any log, over 2 s or more.
One that delays every commit still goes within 3 s. One that stalls for a quarter of the time stays. The real run's waits were not recorded, so I cannot say that the rule would have kept that standby.

# A core that nobody waits for

**Problem.** `yard` stalled at two or three times peak with a third of the CPUs idle, and `share` at peak.
[The guess](54-beside-the-first-release.md) was too much work under the core's latch. That was one cause of three.

Figures are shares of a profile of the server, unless they have a unit. The machine was busy with other
work, so waits were taken on a quiet one.

## 1. Workers queued for the latch

At twice peak the core took 11% of the server's CPU, or 0.6 of a CPU, and waiting for it 9.6%. A thread
that lost its CPU inside put all eight workers to sleep, and views waited with them.

| Change | By itself |
|---|---|
| A message that finds the core busy is parked, and whoever is inside runs it (3d44fea) | Spinning and sleeping on the latch went from 9.6% to under 1% |
| Notices are posted before the core is entered (same commit) | Takes 1% out of the core in `share`, a fourteenth of its work, and its longest holds: a page may have 1,500 holders |
| Read locks stay in their transaction until someone writes the page (6ee8fff) | Taking and dropping them in `yard`: 0.6% to 0.4%, but collecting them cost 0.6%. The gain is in `share`, where an edit reads 60 pages and writes a third of them; it was not timed alone there |
| A filter before that search (59d398a) | 6.6% to 5.6% of the core. The rest is memory misses, which it does not spare |

A thread of its own for the core, as in the first release, keeps it warm always, and costs each
update two hand-offs. Parking costs them only when the core is busy, which is when they pay.

## 2. An overloaded core took on more

With parking, `share` at peak had nearly every client's edit open at once. The lock table was cold, each
hot object's turn took several passes through a long line, and the backlog never shrank.

Messages that open an update now give way to all others (a41d621). One run each, from a cold start:

| `share` at peak, seconds 9 to 14 | Edits a second, of 4,000 offered | Edit p50 | p99 in the last second |
|---|---|---|---|
| One line | 4,053 | 1,309 ms | 12,617 ms |
| Two lines | 4,667, catching up | 8.7 ms | 37 ms |

## 3. Turns were given to readers

The slow commits' log showed seconds of waiting for locks, and milliseconds for all else. In `yard` eight
edits read a top assembly for each that writes it. Two losses made it [contested](53-turns-at-contested-objects.md),
and then all nine queued for its write lock. A wasted turn counted against the contest, but only when it
ended, and so the longer the queue, the later the verdict.

Now each new session that fetches the object and does not write it counts, turn or no turn (e5c5d88). At
twice peak, one run each: before, p99 stayed over 4 s for the whole run; after, the queue from the cold start
drained, and the last seconds had 25, 17 and 8.7 ms.

## What remains

On the quiet machine, at 3d44fea, twice peak had an edit p99 of 6.4 ms, and three times was not carried.
The server's CPU is the limit again. One object still takes one write for each round trip and force,
so over a saturated network its queue can outlast the overload by minutes. Handing the lock on before the
force would let the next update read what is not yet committed, which P3 forbids.

`pull`, where each reply scans the recent write sets for its own notices, was not built. At peak a session
sends eight messages a second, so each would probe 3,500 written pages, to spare the log's thread 0.6 notices.

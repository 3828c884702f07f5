# Slack between the cleaner and the commits

**Problem.** Unfolded redo settled at over four fifths of the limit at which commits stopped dead. In a pause of the pages' disk they could stop even before that, at 807 MB of 1,282,
since the threads that waited for that disk also grew the log.

Every figure is a single run of `bench/scripts/capped_disk` with `yard`. The changes were measured only together.

## The design

| Change | Why this way |
|---|---|
| The cleaner has a *target*, at most two thirds of the limit | Lower marks alone would cost writes everywhere. Where the pages nearly fit in memory, the limit now rises instead, at the cache's expense |
| A brake from three quarters, whose rate is in proportion to the room left over the room used | [A limit that creeps with time](unreleased/43-one-plan.md) uses up its reserve in a lasting overload. Tokens from the cleaner's progress stop at once when that stops. Neither was built |
| A thread that grows the log and the journal, and trims the cache | It never reads or writes pages |
| The journal keeps a 64th of the backlog in hand | It cannot grow while a checkpoint waits for the pages' force |

The simulator's disk has a clock that stands still, so it runs without the brake. It does not call `make_room` either. `StoreSlack.*` and `Machine.paused_pages` cover those.

## A pause of 10 s

| | Before | After |
|---|---|---|
| Peak, 20 million objects: commits a second in the two spells of 5 s | 1,768, 1,780 | 3,990, 3,929 |
| Half of peak, 3 million objects, no checks: fewest commits a second in 2.5 s | 0 | 1,955 |
| Its edit p99, and the longest, in ms | 5,771, 8,222 | 63, 209 |

The first row's two runs shared a disk. Both fell to about 40 forces a second well before the pause, so their longest waits (20 and 17 s) say little about it.

## Bytes written for each byte of log

| | Before | After |
|---|---|---|
| 20 million objects in 8 GiB, with checks, over the 15 s before the pause | 2.06 | 2.15 |
| 2 million in 900 MiB, at a fifth of peak | 1.48 | 1.51 |
| 2 million in 256 MiB, which is less than their pages; two loads | 1.70, 1.70 | 1.85, 1.84 |

So a target of 2 is missed with checks, as it was before. The first run in 256 MiB had an edit p99 of 1,476 ms, against 90 before, while tests shared its two CPUs. The second, on 16, had 28 against 20.

## A disk of 500 writes and 200 MB a second

The earlier figure "with the journal" counted requests before the kernel merges them, about nine for each force. That leaves under 50 forces a second, too few for the hottest object,
and the old code did 3,350 edits a second on 3 million objects. That case was not run again. The script now also counts them as a device would, below a second loop device.
There the old code's gap between forces stayed near its bound of 10 ms, so that is now 16. Its gain was not measured.

One run of 10 minutes, with the journal counted as a device would, on 20 million objects, on 16 cores of a machine and a disk that others were using:

| Seconds | Commits/s | Writes/s | MB/s | Log, GB |
|---|---|---|---|---|
| 50-376 | 3,785-4,178, and 4,000 on average | 318-498 | 175-200 | 1.7-1.9 |
| 477-628 | 2,192-3,878 | 241-326 | 103-181 | 1.7-1.8 |

**It did not carry the peak:** 3,681 edits a second in all, with 8% unfinished and no wrong answer. The log stayed level. In the bad part the disk was below both caps and the backlog below the brake, and a
disk-heavy test of our own began about then. So we suspect the shared machine, but have not shown it. It needs a run on a quiet one. Even the good part used 196 of the 200 MB a second.
A higher target on a slow disk would give some of that back, and was not tried.

## Two tests changed with it

An independent test, by a model, took each one's fix out again, and both then failed.

| Test | Change | Finding |
|---|---|---|
| `StorePages.TheFirstWave*` | A limit of 18 MiB, not 12, so that the target is 12 | Its first wave is the same to the byte as with a target and limit of 12. With a limit of 12 and so a target of 8, it writes 14-16% more: that is the price of slack where the limit cannot rise |
| `StoreFullDisk.BR4*` | A save of 260 pages, not 250 | After 14 erases, one of 250 is now granted. The test runs both sizes, and takes either answer for the smaller |

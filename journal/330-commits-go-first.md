# Commits go first at the disk

**Problem.** On T6's disk, of 500 writes and 200 MB a second, `yard` had an edit p99 of 277 to 453 ms, and edits of 6 to 8 s. On an ordinary virtual disk, which slows
for about 7 s in every 30, `share` missed its 20 ms. [Entry 331](331-where-the-bytes-go.md) counts the bytes. This one is about who goes first.

**How we knew.** We recorded every call that the server made to the capped disk, and counted the cleaner's bytes by kind. A run has two bad parts.

| Seconds | The cap that binds | Why |
|---|---|---|
| The first 90 | Writes | The log grows, since checks keep its old part. A force to a new segment takes an entry in ext4's journal, so a group takes 5 or 6 writes in place of 3. Each new segment took two more entries, ten times a second. The page file grew in small steps, and shrank again, with 9 to 30 forces a second |
| From then on | Bytes | Compaction begins, and adds 25 to 38 MB/s. Forces fall to 30 a second, and some to 21 |

The cap is a ration for each tenth of a second. Going 5% over it costs 5 ms, but a burst that takes the ration early costs up to 100. The waits of seconds are the hottest object's:
23 edits a second write it, one to a group, so its queue grows whenever there are fewer groups than that.

## The design

| Part | Why |
|---|---|
| While the log stalls, all that can wait does (`GiveWay`) | In the virtual disk's spells, only stopping the folding had helped. Stopping scans alone had not |
| The log that arrives meanwhile is a *debt*, which the pacer does not count, up to a *slack* | Without it, folding would run flat out after each pause. A disk that always stalls ends at the longest backlog, which writes least, and still folds evenly |
| The debt is repaid from the log, and only in calm | That bounds the share of time for which checks and upkeep wait, with no timer |
| A fold spends its credit as it begins, and 4 MiB can be saved, not 8 | All four threads used to spend the same credit while the first one's write was held up |
| Unfilled segments are made up to nine at a time, and the page file grows by a 16th of the backlog | Forces of the page file fell from 9-30 a second to 1-7, and those of the log's folder from 10 to 1 |

The log's driver decides whether it stalls, on its own clock, and says so after each group. The store tells on its own whether the log stands still, so no time is compared across the two. At first the driver said that too, but it says nothing while it waits for an archive. The pacer's *saturated* state is gone.
Reading the pages in after a restart does not give way, since commits wait for those pages. Nor do checkpoints, which free the log.

## Results

At peak and full size on a quiet machine of 32 cores, one run each, with no wrong answer. "After" is faae699b, or that with others' later changes. It has entry 331's first change too. Waits are in ms.

| | Seconds | Edit p50 / p99 / longest | View p99 | Checks, objects/s |
|---|---|---|---|---|
| `yard` on T6's disk, before | 90 | 21.0 / 277 / 5,979 | 99 | |
| After | 135 | 12.8 / **52** / **189** | 11 | |
| `share`, before | 120 | 3.01 / 23.6 / 285 | 4.2 | |
| After | 120 | 2.88 / **16.3** / 118 | 4.2 | 297,000 |
| After, on a noisier host | 130 | 3.41 / **210** / 1,618 | 28 | |
| After, for ten minutes on a host that withheld up to 8 CPUs | 600 | 3.74 / **235** / 9,045 | 58 | 295,000 |
| With the longer slack, on a quiet host | 100 | 2.82 / **10.0** / 179 | 4.1 | |
| `spatial`, with the longer slack | 70 | 3.15 / 8.0 / 50 | 3.2 | |

On T6's disk unfolded redo stayed between 1.8 and 2.2 GB. That run was not repeated with the later changes, nor made for ten minutes.

**The longer slack.** At first it was 400 MB, and a quarter of the log repaid it. In `share` each spell then had four or five seconds with a p99 of 14, and two with 35 to 80, as folding came back.
So where memory sets the target it is now up to 630 MB, and a third repays it. The p99 of the log's phase was then 5.5 ms. But that is one run, with other changes to the server in it, and the disk's spells vary from run to run.
In the two bad runs the log led too. They had the shorter slack, [the gap that would not end](#a-gap-that-would-not-end), and a stall in the heap that was mended later. We cannot say how much each did.

## Each part by itself

The shared machine was useless for timing: with 100 threads ready to run, a force through two loop devices took 7 to 15 ms below both caps, and two runs of the new code fell seconds behind.
So these figures are from the model in `tests/store/capped_disk_test.cpp`, which runs the real pacer, backlog and rules for 285 s. It gives 38 ms where the real disk gave 52.
Each cell is edit p99 and the longest wait. Rows differ in one thing from the first, which has 400 MB of slack and a quarter repaid.

| | T6's disk | Compaction at 30% of folding, not 10% | 180 MB/s | 350 writes/s |
|---|---|---|---|---|
| The rule, with 8 MiB of credit | 39, 100 | 71, 296 | 82, 474 | 87, 403 |
| **No slack** | 43, 78 | 178, 43,056 | 184, 55,718 | 95, 1,210 |
| **Credit spent only after the write** | 43, 89 | 77, 449 | 159, 4,121 | 88, 505 |
| **4 MiB of credit**, which we kept | 38, 102 | 51, 135 | 55, 178 | 87, 359 |
| An eighth repaid | 38, 77 | 62, 351 | 72, 644 | 87, 360 |
| Forces up to 25 ms apart, not 16 | 41, 100 | 73, 831 | 90, 1,584 | 82, 369 |
| Forces spaced at half as much stalling | 38, 94 | 84, 1,365 | 84, 788 | 87, 527 |

So on a disk that is just enough, evenness does nearly everything, and giving way nothing. It is what saves a disk that is a tenth short. Giving way for 250 or 1,000 ms in place of 500 changed nothing.

## A gap that would not end

Ten minutes of `share`, on a host that withheld up to eight CPUs, had an edit p99 of 235 ms. After a bad spell, no second's p99 fell under 12 for two minutes, where it had been 6.
We suspected the [gap between forces](22-a-disk-with-a-ration.md), which that run did not record, and a model of a noisy disk showed the same. A long spell ratchets the gap up. It then needs up to 16 s with no stall before it shrinks, and any hiccup starts that anew.

| The mean gap in the three minutes after a bad spell, in ms | A stall every 2 s | Every 3.5 s, and slow spells | Every second, and slow spells | T6's disk: edit p99 |
|---|---|---|---|---|
| Before | 11.9 | 15.3 | 15.2 | 40 |
| It waits 4 s, not 16 | 11.0 | 3.3 | 4.9 | 41 |
| One stalling window among calm ones counts for nothing | 0.03 | 0.3 | 0.3 | 43, but `PacedLog.KeepsWithinARation*` failed |
| **The same, unless the gap is shrinking by degrees** | 0.03 | 0.3 | 4.1 | 41 |

We kept the last. It was not timed on a real disk by itself, and whether giving way had a part in that run's collapse, of 13 s, is not known.

## What failed, and wrong guesses

- We expected to need a second control loop, which would find the rate that the disk leaves for the cleaner. On paper it always ends at the least that the backlog needs, which the debt reaches with no loop.
- We planned to pace compaction. It needs none: only folding makes garbage, so it stops when that does.
- Keeping the cache out of all the slack's memory evicted current pages that had fitted, and `StoreSnapshots.OldRedoLeavesCurrentPagesInMemory` failed. It now keeps out of a third, and at most a 64th of `--memory`.
- The slack first began at 15/16 of the target, a little under where folding runs flat out. So with a full debt the cleaner could rest just past the point where commits are slowed.
  A real server was hardly slowed. But the simulator's disk has a clock that stands still, and there a commit waited for ever, as another model's long run of `roam` showed. `BusyDisk.NoDebtLetsTheCleanerRestWhileCommitsAreSlowed` covers it.
- Growing in large steps first made the file shrink and grow again 2 to 4 times a second. It now keeps two steps.

## The price, and what stands in the way

- A backlog in debt takes memory. In `yard` on T6's disk the resident size reached 8.5 GB, where it had been 8.2, and the heap then gave memory back.
- It is also nearer its limit. If the pages' disk then pauses, commits are slowed after about 7 s by our sums, not 10. And a restart replays up to 2.4 GB, not 2.0.
- Scans read at a quarter of one thread's speed while they give way. With few commits the slack lasts long, so a disk that stalls for reasons of its own slows them for as long.
- On T6's disk the typical edit waits 11 ms for the log. 500 writes allow 60 to 100 groups a second, since the mark takes two writes and pages take a hundred a second.
- On a quick disk a commit still waits for the group ahead, and then for its own force and mark. We did not change that, so edit p99 stays at four to five times the floor's.

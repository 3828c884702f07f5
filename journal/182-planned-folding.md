# Planning the rate of folding

**Problem.** Once [notices were off the log's threads](180-notices-during-the-force.md), `tangle` at full size had an edit p99 of 8 to 13 ms in every second but for one spell, 17 s after it began.
We suspected the pacer, or the heap's purge as memory filled. A run at a quarter of the size, which logged the store's figures each second, showed the first: the purging thread's CPU did not move.

The pacer earned its bytes from the backlog's fullness, which is a late signal. While the load's redo was at the front, a byte of it cost under a byte to fold. Behind it came `tangle`'s first edits,
nearly each the first change to its page, at 8 KB for a few hundred bytes. The backlog rose to its target, the cleaners ran flat out, and that one pass folded two thirds of the backlog.
Any change of work does this, and so does a morning after a quiet night.

| Option | |
|---|---|
| Let the rate rise smoothly past the target | On paper. The backlog would overshoot by a third, and take that from the cache |
| Fold more eagerly throughout | On paper. It writes each page more often for ever |
| **Look ahead** | Built |

The indexer sees whether a page was clean, so each entry of the backlog records the bytes of the pages that it dirtied. That is what folding it will cost. Each entry is due when the backlog behind it would reach 0.9 of the target.
The least steady rate that meets every such deadline is the greatest ratio of cost so far to log still to come, which 32 samples of the backlog give well enough. The pacer takes that if it is above its former rate,
except on a saturated disk, where the slack is worth more. Where redo is evenly costly, the backlog settles at 0.9 of the target at most, and no longer at 0.95.

| A quarter of full size, 26 s, one run each | Before | "Plan folding from what the backlog will cost" |
|---|---|---|
| Pages written in the first ten seconds, MB/s | 30 | 40 |
| The worst two seconds | 250, 68 | 102, 55 |
| In all, MB | 1,041 | 1,038 |
| The backlog's peak, MB | 458 | 427 |

The wave is lower, but not gone. We did not trace why: the target moves as memory fills, and what is already due is spread over an eighth of it.

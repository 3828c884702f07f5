# One plan for memory and the disk

**Problem.** A pacer, a memory budget and several counters of calls each had their own marks, and fed each
other. The backlog settled at about 85% of the limit at which commits stopped dead, so a stall had a second
or two in hand.

Now `plan` is a pure function, tested as a table. The tail aims at 5/8 of its limit, which leaves 1.9 GB, or
20 s at peak, before commits slow down. Writes follow one curve, the fourth power of the tail, in place of
two ramps. The ration of pruning went, since there is now room to prune flat out. Two cleaners and an
absorber replace four cleaners, and one thread tends the heap in place of two.

**Slowing commits.** A bucket of tokens, filled by the cleaner's progress, would stop commits at once when
the disk stalls. So the limit itself moves: from 7/8 it creeps towards the whole, by two thirds of what is left
each 5 s.

**The log must grow too.** The cleaners also made its segments, and kept 3 s of them in hand. So a stall of
the pages' disk would have stopped commits long before the plan did. The absorber now steps in.

## A disk with few reads

A fifth of everything, from a cold start: 114,000 pages, 1,750 MiB, 800 commits/s and three scans, on a
modelled disk with 100 reads and 40 MB a second. One run each, of about four minutes.

| Code | Commits/s |
|---|---|
| The page store of 1af5ea3, which does not warm its cache at this size | About 100 from the tenth second on |
| Scans that shorten their queue when reads are slow (`4ddc0d4`) | 800 for 80 s, then **almost none** |
| Warming goes on when memory is full, in reads of a whole slab (`4338dac`) | 800 throughout, with p99 under 125 ms and the tail level |

**A wrong guess.** We stopped warming the cache when memory was full. But it was full of redo for the very
pages that were still to be read, so the cleaner was left to read each at random. The pace of scans was not
timed alone.

## Do our own writes slow the log?

Yes. The driver now notes what else the store was asking of the disk during each force. With the former
store, at 4,000 commits/s and with three scans, on an otherwise idle machine:

| A force met | Share of forces | p50, ms | p99, ms |
|---|---|---|---|
| Nothing | 66% | 0.23 | 0.45 |
| Reads | 21% | 0.25 | 0.86 |
| A page write | 10% | 0.40 | 1.18 |
| Zeros for a new segment | 1.5% | 0.45 | 1.35 |
| A sync | 0.8% | 0.30 | 1.17 |

With the longer tail, 8% meet a page write. Writes of 64 KiB in place of 256 took those forces' p99 from 1.14
to 0.89 ms, and commits' from 1.20 to 0.96, in one pair of 20 s runs. The cleaner uses them unless it lags.

**Not explained.** With the new store, forces that meet nothing have a p99 of 0.83 ms, where they had 0.45.

# Old redo stays in the log

**Problem.** In `stall`, the page file grew by 2 GB every ten seconds, to 31 GB after three minutes
for 4.3 GB of pages, and the cleaner wrote 190 MB/s for 82 of log. A status sample every ten seconds
showed it. We had blamed the 20-minute check.

The cause was the thinkers. Each one that is overruled reads on as a view, so there are always some
300 snapshots, a tenth of a second apart. With no memory for old redo, folding stopped at the next
snapshot, which is nearly one page write for each change. The cleaner then lagged, and a lagging
cleaner put compaction off.

| Option | Result |
|---|---|
| Fold as of the next snapshot (`012139c`, as in `fe75db9`) | The above. Edit p99 28 ms over 180 s |
| Keep old redo in memory (`d8edd6d`) | 9.8 GB resident, against a bound of 8.6 |
| Keep undo from the newest image | Not built. 2.2-3.3 GB on paper, and the commit path would need its pages in memory |
| Leave old redo where it already is, in the log (`1761707`) | 95 MB/s of pages, with the page file level at 14 GB. Edit p99 24 ms over 170 s and 3.9 over 95 s; the first met a [purge](21-memory-that-stays-put.md) and a spell of slow forces |

We kept the last. It also deleted code: the spilling of old pages, a third stream of slabs and the
rules for where folding stops.

**A wrong guess.** [Cleaning pages](06-cleaning-pages.md) rejected this on paper, because "a long
snapshot would hold the log". It holds only what was unfolded when it began: 3 GiB at most, which is
less than the page images that it keeps. The log that follows is no use to it.

**The price** is reads. A check that comes to a page late reads its old image and one or two pieces
of redo: 4,000-8,000 reads a second for four checks, where there were 3,000-5,500. On a disk that
also caps reads at 500 a second, the checks crawl at a tenth of their speed, last longer and keep
more. That filled a 24 GB disk, and commits were refused. Since `a5dcf18` the oldest snapshots expire
first.

## Compaction that folds

Without snapshots the cleaner still wrote 1.75 bytes of pages for each byte of log. A third of that
was compaction, and most of what it copied had redo waiting and died within seconds. It now folds
such a page instead, as of the oldest snapshot that needs the image: 1.25 bytes (`35cedeb`).

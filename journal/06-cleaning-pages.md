# When to write a page, and where old versions live

Figures are from `strake-store-driver`: 570,000 pages (4.3 GB), 4,000 commits/s of 20 KB, 8 GiB, on
8 cores of a shared virtual machine. Byte counts repeat well there; waits are noisy.

## Pacing

**Problem.** A commit changes 2.5 KB of each of 8 pages. Writing every changed page at once would
cost three bytes of pages for each byte of log, and the budget is 1.5. Redo must wait, so that
several changes share one write.

| Option | Result |
|---|---|
| Clean everything at each checkpoint | Not built. On paper a change waits half as long for the same log, and the writes come in bursts |
| Clean the oldest redo, flat out above a mark | Not built. The first pages cleaned hold one change each, so it starts at 240 MB/s, more than a slow disk has |
| Clean the oldest redo, earning bytes from the incoming log at a rate that rises with the backlog | 1.9-2.1 bytes written per byte of log, with the log level at 2.3-2.5 GB |

The first version (ce74515) always wrote 1 MiB. A test of the bare disk, with the log's writes beside
80 MB/s of others, gave the log a p99 of 0.5-0.7 ms alone, 1.3 ms beside 1 MiB writes, 0.7-0.8 ms
beside 64-256 KiB ones and 2.1 ms beside 1 MiB reads. A disk of 500 operations a second needs large
writes, though. So a write is now as large as the credit that the cleaner has saved: 256 KiB while
it keeps up, 2 MiB when it lags.

**A wrong guess.** We blamed the disk for a p99 of 7-8 ms. Timing the two halves of a flush showed
11-30 forces over 3 ms in ten seconds, but up to 283 such stalls while indexing: the first touch of
a new huge page. The p99 fell to 2.0 ms once the heap stopped growing. The cure is in `src/server/heap`.

**What the first version missed.** It cleaned only under load, so erased space never came back on an
idle server. And compaction read its slabs, 75-146 MB/s, though the cache held their pages. With a
list of the pages in each recent slab, it reads under 10 MB/s.

## Old versions

**Problem.** With three 50 s snapshots always open, most cleaned pages have a version that a
snapshot sees and that was never an image.

| Option | Result |
|---|---|
| Write that version beside the new one | Not built. About 95 MB/s more on paper, for 3.1 bytes per byte of log |
| Keep the old image where it is, and its redo in memory; write the version only past a quarter of memory | 2.0-2.1 bytes per byte, with 3-5 GB of old versions |

Each page's redo is copied out of its commit for this, so that it can be freed or kept alone: 2.4 GB
of log leaves 1.8 GB resident. Short snapshots cost nothing, because folding stops short of the newest
eighth of the backlog.

## Old versions on a slow disk

**Problem.** With the driver's disk slowed to 500 operations and 200 MB a second, reads and writes
together, the peak ran for 55 s. Then the three snapshots' redo pushed pages out of the cache, the
cleaner needed random reads, and throughput fell to 700 commits/s. The process also grew to 9.8 GB.
Pages take 4.9 GB of memory and unfolded redo 1.9, so the 2.4 GB of old redo cannot fit.

| Option | Result |
|---|---|
| Write old redo out as it is | Not built. On paper 56 MB/s on top of 165, and a snapshot's read takes 2-3 reads |
| Point at the redo in the log | Not built. It costs no writes, but a long snapshot would hold the log, and reads are as above |
| Keep undo from the newest image | Not built. On paper 1-2.4 GB, which does not fit either |
| Always fold as of the next snapshot | Not built. No old redo, but 144 MB/s of pages on paper |
| Fold as of the newest long snapshot while there is some room, and as of the next when there is none | 4,000 commits/s for the 140 s of the run, with the log level at 2.4-2.75 GB, 2.1-2.7 bytes written per byte of log, and 8.52 GB resident of 8.59 |

In that run, on a modelled disk in memory, p99 was 36-78 ms, except for 15 s around the end of the
first snapshot, when it reached 0.8 s. The margin is thin: at a quarter of the size and twice the
pace, on busy cores, variants carried about 80% of the load. There, one snapshot that never ended
cost 10 s of slower commits and nothing after.

**The price is disk space.** Old images are seldom cached, so compacting their slabs takes reads.
Compaction therefore lets them lie while the backlog is over 7/8 full, and the page file reached 3.6
times the live pages. With the mark at 15/16, a fast disk levelled at 2.5 times, but wrote 2.3-2.9
bytes per byte of log.

**A wrong guess.** We first counted all of the heap's active memory against the backlog's limit.
Folding frees redo but leaves holes in the allocator's slabs, so each fold lowered the limit by what
it gained, and commits stopped for 45 s. Holes now count against the cache alone.

**The bound on memory.** The holes that 8 KB pages leave do not suit redo's 20 KB slabs, so no count
of live bytes bounds the process. The heap now returns free memory near the bound. The real server
with 384 MiB, 2 million objects and 200 clients peaked at 385 MiB.

This design did not last: [old redo now stays in the log](20-old-redo-stays-in-the-log.md).

## A damaged image

The cleaner cannot fold redo into a page that it cannot read. Keeping that redo would hold the log
for ever, and stopping took every other page down too. After three failed reads it writes a blank,
which reads as `Corrupt`. The page's commits then survive only in the archive.

## The page limit

The commit path reads no page, so it can only add up how much redo might grow one. By that sum a
64 KB object rewritten 64 times fills a page. The log's thread therefore builds a page after every 32
changes or 256 KiB of growth, which resets the sum and gives readers of a hot page a recent start.

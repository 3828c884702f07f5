# Absorbing redo into cached pages

**Problem.** A page with unfolded redo was rebuilt at each read, under a lock. That redo had to stay in
memory, so 8 GiB held a tail of only 2.1 GB beside the pages, and the store wrote 2.2 bytes for each
byte of log.

Figures are from `strake-store-driver` on 8 cores of an otherwise idle virtual machine: 570,000 pages,
8 GiB, and commits of 20 KB. "Before" is the page store of 1af5ea3 under today's log. Each is one run.

## Copy on write, or in place

| µs for a change to 12 objects of a page | No snapshot needs the old version | One does, for 70% of changes |
|---|---|---|
| A new image, with its stamps | 1.96 | 1.96 |
| In place (`f07711f`), with the redo already decoded and no object changing size | 0.66 | 1.24 |

We kept copy on write. With design checks running, updating in place would save at most 6 µs an edit,
off its path. Real edits create, erase and resize objects, which would use up some of that. And every
reader would have to copy under a sequence number and retry, where it now holds an immutable image.

**A pool of fixed frames was not built.** Images already share one size class of the heap, and it was the
log's chunks that broke the heap up. So the heap is the pool. Readers follow pointers under a count of
their own, and a replaced image is freed once each count has been seen at zero.

## What memory no longer holds

A change leaves 24 bytes behind: where it lies in the log, and its checksum. Any version can thus be
rebuilt from the disk, and old versions are only a cache. Keeping undo for them was not built: on paper it
serves 59% of a check's reads from memory against 51%, and costs a copy for each change.

| | Before | After |
|---|---|---|
| 4,000 commits/s with three scanning snapshots, seconds 55-110: bytes written for each of log | 2.12 | 1.72, and 1.58 in the last 25 s |
| The same: reads, MB/s | 95 | 86 |
| The same: CPU for a commit, µs, with the driver's own | 241 | 260 |
| The same: commit p99 in a median 5 s, ms | 1.80 | 1.89 |
| 16,000 commits/s, seconds 10-35: bytes written for each of log | 2.20 | 1.69, and 1.52 in the last 10 s |
| The same: page file over live bytes; commit p99, ms | 1.39; 2.04 | 1.35; 2.55 |
| Loading, million objects/s | 2.7 and 5.1 | 5.2 and 6.1 |
| A start, twice | 1.9 and 1.4 s, for 2.1 GB | 3.1 and 1.9 s, for 4.3 GB |
| A start with 80 million pages | 2.5 s, 15.3 bytes a page | 2.3 s, 15.3 |

So the gain is in bytes and in slack. **The driver's commits did not get quicker,** and it reads too few
pages to show what readers gain. A load leaves all pages of one age, so the writes come as a fading wave,
and these runs are too short to show where that settles. By our sums it is near 1.6.

## Fresh memory

86% of one start's CPU went on first touches, at 1.6 s a GiB. The pool is now touched at the start, by up to
eight threads. At first that made a start **slower**, 6.0 s against 3.0: each thread marked its page as not
for huge pages, which locks the whole address space. The mark now waits for the first purge. That start then
took 0.6-1.0 s against 1.3, on a busy machine.

# Where the disk's bytes go

**Problem.** The server wrote 2.4 bytes or more for each byte of log, where T12 allows 2. With design checks the page file took up to 19 GB for 4.3 GB of data, and old log was read in 4,000 to 8,000 small pieces a second.

We counted the cleaner's bytes by kind, in a build with counters, and recorded every call to the disk. These are MB/s at peak and full size, once compaction has begun.

| | `yard` on T6's disk, before | After | `share`, after | The least for this design |
|---|---|---|---|---|
| Log | 80 | 80 | 87 | 76, the objects themselves. Each group adds 6 KB of parity and padding |
| Folding | 79-105 | 80-107 | 166-227 | See below |
| Compaction's writes | 8-38, typically 27 | 13-18 | 3-8 | None, with a larger file |
| Zeros in new segments | None | None | Up to 89, in the first minute | |
| Checkpoints and the trail | 2 | 2 | 3 | |
| Written for each byte of log, at the device | 2.43 | 2.24 | 3.1 for log and pages | |

**Folding is most of it, and memory sets it.** A page is written once its oldest change has waited for the whole backlog, of T seconds, and is next changed w seconds later. So the pages in use, about 3.5 GB, are written once in T + w.
In `yard` T is 23 and w is 15, which gives 92 MB/s. In `share` T is 18 and w is about 2, which gives 175. Both match the counts.
One byte of pages for each of log would take a backlog of 2.4 GB in `yard`, which is where commits begin to be slowed, and of 3.6 GB in `share`, which does not fit beside 5 GB of pages in 8 GiB. **So T12 is still missed.**

**The page file** is 9/8 of the most that has been live, plus 3.2 GB for what unfolded redo might add. Each check keeps one image of each page that changes while it runs: up to 3.4 GB in all in `yard`, and 7 to 9 in `share`.
That gives the 12 and 16.5 GB that we saw, which are as before. Checks that fall behind keep more. **We did not make it smaller.**

## What changed

| Change | Gain by itself |
|---|---|
| "Let garbage lie in the room that the page file keeps anyway" (8fc3346a). Compaction had run while 1.9 GB of the file stood free | In `yard` the slabs that it empties are 14% live, not 22%, and it writes about 15 MB/s, not 27. The file is no larger |
| In the same commit: on a quick disk, compaction reads up to 128 images singly before it reads their whole slab | At a quarter of the size, reads of the page file fell from 15 MB/s to 7 in `yard`. In `share` at full size all reads fell from 112 MB/s to 92, with [giving way](330-commits-go-first.md) |
| "Read a scan's old redo in one batch" (5a321430). One commit's pieces lie side by side, and a scan asks for neighbouring pages | At a quarter of the size, with checks at the same speed: in `yard`, 757 reads and 763 opens a second became 494 and 411. In `share`, 3,036 and 3,040 became 1,518 and 1,388 |

We had expected a seventh of the reads in `yard`, since an edit changes seven pages. Probably a request covers too little of a home, which we did not check.

## Left alone

| Idea | Why not |
|---|---|
| Apply redo to the cached image, and drop it from memory before it is folded | It would free the backlog from memory, and is the one way to T12 in `share`. But live pages point into that redo, eviction would need the log, and a restart would replay more. Not built |
| Write only what has changed in a page | A new format, and several reads for a page that is not cached |
| One old image for all checks, and only redo between them | It would save two thirds of `share`'s old images. But a check would read up to 25 pieces for a page, and each takes 200 bytes of memory |
| Pack the old versions' places in the log | They take 450 MB in `share`, from the backlog. By the counts, packing would give back only about 75 |
| Keep the log's segments open | It would take 450 descriptors, to save an `open` beside each read of the disk |
| Never fill segments with zeros | On ext4 with a journal, each force to such a segment takes a journal entry. Filling now only [gives way](330-commits-go-first.md) |

# 341. Huge pages that last

**Problem.** A memory miss takes 270 ns in a huge page, and 480 in a small one ([340](340-roams-bursts.md)). When the process neared `--memory`, the heap gave back every hole that it had, and nearly every huge page has one.
So one purge split almost all of them, for good. [Entry 21](21-memory-that-stays-put.md) had seen that, and only put the purge off.

| Evidence | |
|---|---|
| `roam` at a quarter of full size, before and after its first purge | 2.0 GB in huge pages, then 0.4 |
| `share` at full size, in its first and second 30 s | 7.0 GiB, then 2.3. Server CPU went from 98 µs to 126, while its round trips rose too |
| One build with and without huge pages, side by side in overload | 137 µs, and 178 |

`roam` and `yard` at full size had not reached the bound after 72 s, so this is not why `roam`'s first bursts fail.

## What was built

**Only as much goes back as must** (927c0d1c). jemalloc's purge now only *decommits*, and `IdleMemory` notes those pages in a bitmap while they stay resident. It gives back enough to restore the margin, from huge pages that are split already, and then from the emptiest.
The price is that what jemalloc takes back must be filled with zeros, and that a full server stays within 2% of its bound.

**The trail's index no longer takes large arrays** (1ef26b30). With the first change `share` still lost its huge pages steadily, though its bytes in use were level. A log of each new block showed why.
Every few seconds the indexer took arrays of 4 to 32 MB, and 80 in all. No hole could hold them, so the heap grew, and gave back holes to pay for it. Once freed they were cut up for pages and the log, and the next index needed new ones.
The postings are now in a deque, and a radix sort moves them between deques. That takes 20 MB, in blocks that fit any hole.

| `share` at a quarter of full size in 2 GiB, after about 100 s, one run each | MB in huge pages, of 2,030 |
|---|---|
| Only as much as must | 1,210 and, in a later build, about 900 |
| The same, with slabs of 8 KiB for all small sizes, so that they fit a page's hole | 1,230 |
| **With the trail's postings in small blocks** | **1,650** |
| The same, where a small block may cut up only a hole of 16 times its size (`lg_extent_max_active_fit:4`) | 1,280 |
| The same, with "Try keeping large blocks in an arena of their own" (8192b34b) | 1,470 |

The machine was shared, and a cleaner that falls behind takes memory from the cache, so these vary by a few hundred. `roam` reached the bound once in 180 s, and kept 1,992 MB of 2,019.
At full size, with the first change alone, `share` kept 6.9, 4.3 and 3.5 GiB in its first three minutes, and 1.9 in the tenth.
With both it kept 7.9, 6.7, 6.2 and 6.0 GiB in its first four half minutes, where it had kept 7.0, 2.3, 2.4 and 2.0. Its CPU stayed at 99 to 109 µs, but the client's cache had been mended too. The arena kept 7.8, 6.8, 6.5 and 6.2, which is too little gain for a second arena.

## A stall that I added

As first written, a release held the mutex for each huge page's calls, and took it again at once. After a purge most new slabs need that mutex. Giving back 64 MB in holes of 8 KiB took 220 to 260 ms in a small program.
Ten minutes of `share` on that code had many seconds with a p99 of 30 to 200 ms, from the time that it reached the bound. A quiet run had ten such seconds in 100, all after that point. The cause is likely, and was not proved.
Since 282273f4 no mutex is held in the kernel, and only a thread that wants the very range which is leaving waits. `Idle.WhileOneRangeLeavesOnlyItsOwnReuseWaits` checks that.

## Wrong guesses

- That small objects of odd sizes were what could not use the holes. The slabs changed nothing.
- That the large blocks were the log's chunks, traded with the cache. Most were the indexer's.
- That it was all a matter of small blocks cutting up large ones. Neither way of stopping that helped.

## What stands in the way

Splitting is slower, and has not stopped. Whenever the cache gives way, to the copy table or to a backlog that passes its target, it frees single pages all over the heap, and those must go back. Nothing joins a split page again.

| Not built | |
|---|---|
| Evict by address, or copy images out of the emptiest huge pages | It is the real cure, and needs an allocator of the cache's own |
| Rejoin a split page once it is full again, with `MADV_COLLAPSE` | It stops every reader of that page for up to milliseconds. Holes would also have to be reused before fresh memory |
| Keep the cleaners' write buffers | They took 75 MB of fresh memory in 90 s. Four of 4 MB are much for a small server |

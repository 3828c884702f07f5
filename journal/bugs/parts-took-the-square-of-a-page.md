# A transaction kept an image of a page for every few objects that came

**Found by** an independent test of the merged read path, by a model. It was never released.

**How it showed.** One view of a chain in no order took 1,017 MB for 59 MB of objects, where 0.2 took 71. An update that prefetched the same 400
objects beside a writer of their neighbours grew by 135 MB a second. A hint for the whole chain took 10.9 s, ten times as long as for half of it.

**Causes.** Each addition to a part builds a new image, and the transaction kept every old one in case the program pointed into it. A prefetch took the cache's
newest image whether or not it needed that. And a hint walked the cache from its start again after each reply.

**Fix.** Only an image that has been lent is kept, and in an update a prefetch no longer replaces such an image with the cache's. Once a page's part has been rebuilt three times, at a cost
of a quarter of the page, the rest of it comes with the next fetch. A hint keeps its walk.

**Tests.** `UpdateMemory.AChainInNoOrder*` and `.DoesNotGrowWithPrefetches*` failed without the fix. The view now takes 107 MB and 1.2 s (0.2: 0.44 s), or 152 MB and 1.4 s with the hint. The update stays at 18 MB.

**Cost.** 7% more bytes in `Counts.OfRoam`, with the same round trips. The shapes of the shuffled CAD model take 3.5 MB instead of 2.1, where whole pages take 3.4. A hint of many replies may pass its budget by the rest of such pages.

**Wrong guess.** The first test of prefetches changed one page 400 times and passed without the fix, probably because so busy a page is not cached.

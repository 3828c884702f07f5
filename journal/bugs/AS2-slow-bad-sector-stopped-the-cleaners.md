# AS2: writes to the page of one slow bad sector stalled everyone's commits

**Found by** an independent test of the core, by a model.

**How it showed.** One sector took 7 s to fail, and a client kept rewriting an object on its page. An editor of another
file was stalled for 64 s of 90.

**Cause.** Each fold of the page tried the sector again, so all four cleaners waited in it.

**Fix.** The page file remembers images that are slow to fail (`store/pages/slow_failures`). Folding does not read those.
The periodic try, which one cleaner makes, still mends the page if the error passes.

**Test.** `StoreSlowBadSector.AS2FoldingDoesNotTryItAgain`: 100 folds made 102 failing reads without the fix, and make none.

**Open in part.** The first two failures still hold up the cleaners that meet them: the first script now shows one stall of 12 s.
The README lists that with [AS3](AS3-crowd-at-a-bad-sector.md). Compaction still reads the slab, and so does a start that warms the cache.

**Cost.** None was measured.

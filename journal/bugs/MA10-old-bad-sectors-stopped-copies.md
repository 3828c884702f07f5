# Bad sectors that held no page stopped every copy

**Found by** an independent test of the cluster, by a model.

**How it showed.** A member with over 64 KiB of them, long since mended, could not send its store.

**Cause.** A copy reads dead space too, and took 16 failed reads in one piece for a dead disk.

**Fix.** Past that count, it goes on through the page file while a read elsewhere works.

**Test.** `BadStretch.StopsNoCopyOnceItsPagesAreMended`, which fails without the fix.

**Cost.** A copy waits for each bad block to fail.

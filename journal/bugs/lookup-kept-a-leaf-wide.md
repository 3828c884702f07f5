# After a lookup, a scan of one key locked thousands

**Found by** an independent check of the work on contention against these files, by a model. It was never released.

**How it showed.** A split had given way. An update looked up a key of that leaf, scanned one, and lost to an insert 4,990 keys away. It is [E40](E40-scan-locks-too-much.md) again.

**Cause.** A scan had no leaf split whose header its update had locked, and now every lookup that asks the server locks the header.

**Fix.** It has a wide leaf split if the update can trade that lock.

**Tests.** `WideLeaf.AScanLocksFewKeysThoughItsUpdateHasLookedOneUpThere`, which failed without the fix. In E40's first test, the update in the split's way
could now trade. It is cut off meanwhile, so that the split gives way as that test needs.

**Left,** from reading. The drain still gives way to the keys that the update has locked, so the scan may lock their donor whole.

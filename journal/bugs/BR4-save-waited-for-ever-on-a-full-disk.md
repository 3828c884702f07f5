# BR4: on a full disk a save waited for ever, and erases waited behind it

**Found by** an independent test of storage on full disks, by a model. The fix of BL3 made it more common.

**How it showed.** The disk was full, and the server had gone idle 8 KiB before the end of a file of the log, as it does about once in 1,000 times.
A save then got `Unavailable` after its whole timeout, not `StorageFull`, and so did another client's erase. Nothing was lost.

**Cause.** The cap, an empty group that follows the last commit, filled the file. It was applied only with the next commit, so no checkpoint
could pass it. `Space` counted the file as about to come free, and the commit that waited for it kept that next commit out.

**Fix.** `Store::cap_log` applies the cap itself, unless earlier groups still await `index()`, which then takes it with them.

**Test.** `StoreFullDisk.BR4*` failed without the fix.

**Cost.** One more lock for each call of `index()`, which only a cap contends for.

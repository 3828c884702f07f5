# Y1: on a full disk, a restart with less memory took minutes

**Found by** an independent test of the fixes for memory, by a model. U4's fix caused it.

**How it showed.** A database of 200 MB took up to 176 s to start, and read 17 GB.

**Cause.** Recovery asked the cleaner to make room before every group, however often that had failed, and took futile
compaction for progress.

**Fix.** Once space is short, it applies the rest in memory.

**Test.** `StoreFullDisk.Y1StopsTryingToFoldDuringSuchAStart` counts 27-68 operations on the page file, and 171-613
without the fix. The first script now starts in 0.3-0.6 s.

**Cost.** Such a start passes `--memory`, also in some cases where folding would have got through.

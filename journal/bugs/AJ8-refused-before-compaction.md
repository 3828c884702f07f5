# AJ8: a backup on a tight disk still got a few commits refused

**Found by** an independent test of recent fixes, by a model.

**How it showed.** With 173 MB of objects on a disk of 400 MB, about one commit in 600 got `StorageFull` while slow
backups ran in turn, and none without them.

**Cause.** Once a backup's old versions were pruned, their room counted nowhere until their slabs had been compacted. At
each refusal, about 100 MB was in that state.

**Fix.** What leaves the shelves counts as room to come, until compaction finds nothing more to do. Commits wait for it.

**Tests.** `StoreSnapshots.AJ8*`, which failed before. On its disk, commits are now refused from the same amount of data
with backups as without. The first script failed before the fix, and holds.

**What failed.** The test's first form had one simulated disk of 3 MiB for everything, and one of its 12 runs still got a
refusal. That is the limit in AF5's entry, which stands: the page file keeps free slabs that the log or the journal
lacks. It has not shown on the real programs.

**Cost.** Those commits wait for compaction.

# BL1: a large save was refused beside hundreds of MB of free slabs

**Found by** an independent test of the fixes of BD1 to BD3, by a model. That of BD3 made it common.

**How it showed.** All was on one disk. With 1 GB live in a page file of 1.4 GB, and 40 MB free, a save of 90 MB got `StorageFull`
for as long as it was tried. So did one of 40 MB on a full disk after 262 MB had been dropped. Nothing was lost.

**Cause.** Free slabs went back to the disk only if they were over a quarter of the file, or if the log had no room at all. A commit that
needed more log than was in hand did not make the log short, and `Space::check_log` counted no slab as obtainable.

**Fix.** If the page file could give what the log lacks, and still hold the commit's pages, the commit waits and the log counts as short.
What is noted is the address that the log must reach, not the commit's size, so no more slabs go once it is reached. A commit does
not wait if the pages' disk has that room free already, since the log is then on another.

**Tests.** `StoreFullDisk.BL1TheLog*` failed without the fix. `StoreFullDisk.BL1ASave*` shows that the wait ends on separate disks.

**Cost.** Such a save waits for compaction to clear the end of the file: about a second for 40 MB. If the log's disk and the pages' are
apart and both full, the file gives back some slabs in vain before the commit is refused.

**Limit.** The file shrinks only from its end. An unreadable image there, or one larger than a slab, keeps the slabs before it from the log.

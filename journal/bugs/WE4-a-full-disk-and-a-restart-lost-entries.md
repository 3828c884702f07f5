# WE4: a full disk and a restart lost entries of the trail

**Found by** an independent test by a model, [beside another bug](WE4-adopting-on-a-full-disk-moved-positions.md). It had been a documented limit.

**How it showed.** Erases on a full disk were missing from the trail after a restart, as were the last commits before an adoption there. Past 8 MiB, entries were lost with no restart.

**Cause.** A checkpoint let the log go whether or not its entries were saved. This was the third bug of that kind, after VJ5 and WE5.

**Fix.** No checkpoint passes an unsaved entry, and the trail takes room from the page file and the log. The root says where each adopted history ended, so any start can make those entries again.
The hand-over of unsaved entries between a member's stores, and their discarding, are deleted. [Entry 300](../300-format-7.md) has the other ways.

**Tests.** `StoredTrail.StopsNoCommitOnAFullDiskAndCatchesUpAfterwards`, `RefusesCommitsRatherThanLoseEntriesOrFillMemory`, `AnAdoptionOnAFullDiskMovesNoPosition` and `AdoptionsInARowOnAFullDiskLoseNothing` fail without it.
The seeds no longer excuse a gap after a full disk.

**Cost.** Format 7. Erases that free nothing are refused once their entries have taken about 30 MiB of the reserves, which is several hundred thousand small commits.

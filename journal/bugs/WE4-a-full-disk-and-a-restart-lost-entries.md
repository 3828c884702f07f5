# WE4: a full disk and a restart lost entries of the trail

**Found by** an independent test by a model, [beside another bug](WE4-adopting-on-a-full-disk-moved-positions.md). It had been a documented limit.

**How it showed.** Erases on a full disk were missing from the trail after a restart, as were the last commits before an adoption there. Past 8 MiB, entries were lost with no restart.

**Cause.** A checkpoint let the log go whether or not its entries were saved. This was the third bug of that kind, after VJ5 and WE5.

**Fix.** No checkpoint passes an unsaved entry, and the trail takes room from the page file and the log. The root says where each adopted history ended, so any start can make those entries again.
The hand-over of unsaved entries between a member's stores, and their discarding, are deleted. [Entry 300](../300-format-7.md) has the other ways.

**Tests.** `StoredTrail.StopsNoCommitOnAFullDiskAndCatchesUpAfterwards`, `RefusesCommitsRatherThanLoseEntriesOrFillMemory`, `AnAdoptionOnAFullDiskMovesNoPosition` and `AdoptionsInARowOnAFullDiskLoseNothing` fail without it.
A single server's seeds no longer excuse a gap after a full disk. A cluster's still do, for [XC1](XC1-a-copy-leaves-out-the-oldest-trail.md).

**Cost.** Format 7. Erases that free nothing use up the reserves. A real server on a full 400 MB disk erased empty objects one at a time, with labels of 200 bytes, and was killed three times.
It first refused one after 49,445 in one run and 99,613 in another, with 12 MB or more of trail. In the second it then refused one in about 1,000, each of which worked 3 s later, until the run was ended at 111,894. Every entry was listed.
Before the fix it first refused one after 154,274, and lost the entries of over 120,000.

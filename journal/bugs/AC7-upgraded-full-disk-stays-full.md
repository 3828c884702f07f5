# AC7: after an upgrade on a full disk, erasing did not end it

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** Release 0.1.1 filled a disk, and another program took the rest. After the upgrade, files were dropped one
by one. Commits stayed refused, and with small objects so were the drops, after a few.

**Cause.** Such a database has no free slab, no room in the journal and little log, and each waited for another.

1. A drop shrinks a page of the catalog. Folding out of turn found no slab for it, and so never reached the emptied pages,
   which need none. O7's test had no catalog.
2. The log lent to the journal only once half the pages were dead, and never to the pages.
3. Only folding in turn frees log, and that waited for seven free slabs.
4. The page file gave slabs back only once a quarter of it was free, whatever the log and the journal lacked.

**Fix.**

1. Emptied pages are folded with no room at all. Shrunk ones are folded by compacting their slab, which needs one free slab.
2. The log lends its last segment for any checkpoint that frees space, or for the first slab.
3. When erasing is short of log, folding may use the reserve, and the next segment that is freed goes to erasing.
4. Free slabs go back to the disk when the log or the journal waits for them.

**Tests.** `Store/StoreUpgradedFull.AC7*`. The script holds with objects of 0, 16 and 200 bytes.

**Wrong guesses.** That lending sooner would do: with cause 1 there was nothing for a checkpoint to free. That the journal
could wait for its full room: it ran out first, so it now grows a little at a time, before the pages do.

**Cost.** While erasing is short of log, the pages' reserve can fall from six slabs to one.

**A very large drop** needed more log than 0.1 had left, at 8 bytes an object: with files of 800,000 empty objects, on 3 of 12 disks.
Giving the log all free slabs did not suffice, since it grows by 8 MiB, and such a drop freed no more than it logged. `drop_file` now
sends a clear for each page of several objects. The erases still follow it, for watchers, but the log leaves them out. The tests are
`DroppedFile.AC7*`. The cost: a clear changes every id of its page, so a claim on an object that its holder has erased there refuses the drop.

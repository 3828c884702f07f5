# BH4: just after an outage of the pages' disk, one failed read gave `Corrupt`

**Found by** an independent test of the disks, by a model.

**How it showed.** Every read of the page file failed for 5 s while a client edited cached objects. Afterwards, 20 of 20 views
that met one failed read got `Corrupt` for sound pages. With outages a second apart, so did a patch.

**Cause.** The cleaner stores a remnant for a page that it cannot read, in an outage too. The image under a remnant was read
only once, with no check of the disk. A patch was also refused if the cleaner had listed its page since it was read.

**Fix.** `PageFile::read_again` holds [BB2](BB2-end-of-an-outage-passed-for-damage.md)'s rule, and readers, patches and backups all use it, under
remnants too. A patch whose page has been listed since has it read again.

**Test.** The three `StoreOutage.BH4*` tests fail without the fix.

**Cost.** Up to three more reads when a reader or a patch meets a remnant. A sector that is known to be slow is not tried twice.

**The second part.** The cleaner still listed such pages as damaged, until it had read them again. Meanwhile `problems` named them, and
`CheckChunks`, which reads nothing, refused an upload that had one. The list is what keeps the image's place from being reused, so they must be on it.

An entry with no text is now unconfirmed: checkpoints keep it, in the same format, and nobody is told. The cleaner applies `read_again` too, until
a batch meets an outage, so real damage is still reported at once. A reader or the cleaner's retry confirms an entry that fails while the disk works.
Folding that waits out the outage was not tried, since it would stop all commits once the backlog was full.

`Machine.outage.status` and `StoreOutage.FoldingReportsNoSoundPageAsDamaged` cover it. Two more `StoreOutage` tests show that damage behind an outage is still reported.

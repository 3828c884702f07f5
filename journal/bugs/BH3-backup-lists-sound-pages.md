# BH3: an outage during a backup had sound pages listed as damaged

**Found by** an independent test of the disks, by a model.

**How it showed.** Every read of the page file failed for 0.1 s during a backup. For the next 2.3 s, publishing a sound upload
got `Corrupt`, and the status advised a restore.

**Cause.** A backup's check of the images of cached pages took one failed read for damage.

**Fix.** It uses `PageFile::read_again`, as in [BH4](BH4-remnant-of-an-outage.md).

**Test.** `StoreOutage.BH3*` fails without the fix.

**Cost.** Up to three more reads for an image that fails. A backup does not check the images that it meets during an outage.

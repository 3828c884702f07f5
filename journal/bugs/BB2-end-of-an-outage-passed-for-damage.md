# BB2: the end of a slow outage of the whole disk passed for damage

**Found by** an independent test of [AS4](AS4-patch-during-a-disk-outage.md)'s fix, by a model.

**How it showed.** For 6 s every read took a second and failed. 8 of 15 views got `Corrupt` for sound pages.

**Cause.** The disk was tried elsewhere only after the image's last failure, by when the outage could have ended.

**Fix.** An image is damaged only if it fails both before and after a read elsewhere that works.

**Test.** `StoreBadImage.BB2*` tries outages of one to eight reads. Its reads and its patches fail without the fix.

**Cost.** One more read when a reader or a patch meets damage.

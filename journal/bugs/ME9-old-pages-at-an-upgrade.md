# ME9 and NC1: parts of different times passed

**Found by** independent tests of [LA4's fix](LA4-old-pages-passed-for-current.md) and of the operator's tools, by models.

**How it showed.** The first start after an upgrade served an old `pages` volume with no problem (ME9). `adopt --current` took an old `log` and `state` beside
the current `pages`, and the server then overwrote those (NC1).

**Cause.** Folders with no pair files counted as a pair. And "every page reads" was taken for "of one time", though an old checkpoint reads until its slabs are reused.

**Fix.** A start that finds no pair files reads the last image of each slab. If another sound image or 128 KiB of zeros is in its place, the volume is old.
Any other failure is listed as damage, so the status shows it at once. `adopt --current` and `verify` refuse all folders that are no pair.

**Tests.** `StoreOldPart.ME9*` and `NC1*`. The latter replaces `LA4OldPagesThatLackNothingKeepTheirHistory`, which asserted the rule that NC1 shows to be unsafe.
ME9's expected failure had a wrong pattern, and removed no pair file. With that mended it passes.

**Cost.** Once, a pass over the page table and one read for each slab. Snapshots of volumes from different checkpoints need a new history.

**What it cannot see.** Damage that zeroes 128 KiB at a slab's end is the same bytes as age, and is refused at that one start. A page file that is put back alone,
beside its current pair file, shows only as damage. So does a volume from a spell in which no rename had room.

NC1's fix caused [NE4](NE4-a-copy-in-two-passes-was-refused.md).

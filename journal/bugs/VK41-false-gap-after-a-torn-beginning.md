# VK41: a restore refused an archive for a gap that did not exist

**Found by** a model's reading, and left open by [an earlier fix](torn-header-of-a-passed-file.md).

**How it showed.** The archive's disk failed as two files in a row were begun, and the power then failed. If the extents and accounts at the start of the second took over a block, a restore reported a gap.

**Cause.** The reader excused a newest file with no header only if it was too short to hold a commit. A longer one might be a damaged file beside an old `.end`.

**Fix.** It also excuses one if the earlier files end at exactly the commit that `.end` names, so that nothing shows `.end` to be old. It already did so for a file with the very next name.

**Test.** `ArchiveFailures.NorIsOneThatBeginsWithManyBlocksOfExtents`, which fails without the fix. Half of the seeds with `--archive` now fail reads of the archive too.

**Cost.** None.

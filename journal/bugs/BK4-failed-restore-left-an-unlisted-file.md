# BK4: a restore that its disk failed blocked the next

**Found by** an independent test of the operator's tools, by a model, as a lead that showed five times.

**How it showed.** A rename or a creation returned `EIO` but took effect. The restore failed and left that file, and the next one
refused the folder as not empty.

**Cause.** A name counted as made only once its call had succeeded. The list of [AF6](AF6-killed-restore-blocked-the-next.md) was then
removed whatever remained, also if a removal had failed.

**Fix.** A name counts as made before the call. The list stays unless every file has gone.

**Test.** `FaultyArchive.BK4*`, which failed before.

**Cost.** None.

## The last step

In the same kind of test, 31 of 1,294 restores and backups failed at their last step and left a whole folder, which blocked the retry.
`NewFolder::keep` threw if it could not remove `unfinished`. That list may outlast a power cut anyway, and counts for nothing in a whole
folder, so the command now succeeds. `FaultyArchive.BK4AList*` failed before.

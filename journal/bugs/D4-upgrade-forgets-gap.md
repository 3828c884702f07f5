# D4: an upgrade cleared the alarm for a gap

**Found by** an independent test of upgrades, by a model, before the release.

**How it showed.** The archive had a gap, the new server started, and health was ok although the only backup could
not reach the present.

**Cause.** The fix of W15 answered only for what followed its first start, so as to raise no false alarm.

**Fix.** Until it knows of a backup, the server answers for the archive from its first file. Files of format 1 have
to be read for that, so past 512 MiB of them it reports that it cannot tell.

**Tests.** `StuckArchive.LeavesAGapRatherThanFillTheDisk` now removes the database's record of its archive, and
failed before the fix. The first case was rerun and passes. The bound on reading has no test.

**Cost.** After an upgrade, a large archive, a pruned one or one with an old gap is a reported problem until the
next backup.

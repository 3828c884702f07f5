# BC4: a backup that passed the newest file turned its torn end into damage

**Found by** an independent test of the archive's fixes, by a model.

**How it showed.** After a power cut, a read error and a backup, `verify` exited with 12 for good, though the archive had every commit.

**Cause.** The fix of [AU3](AU3-bad-sector-before-the-backup.md) leaves that file uncut, and the `.end` file then moves on, so nothing said how
far it had been forced.

**Fix.** The next file's header shows that it was passed, and names its last forced commit. What follows that commit counts as torn.

**What was rejected.** Putting the forced size in that header: the survey would then take the unreadable file for sound.

**Test.** `FaultyArchive.BC4*`, which failed before.

**Cost.** In such a file, `verify` passes rot after the last forced commit. The next file repeats all that is there.

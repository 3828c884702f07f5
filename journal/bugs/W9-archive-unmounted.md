# W9: an empty mount point passed for the archive

**Found by** an earlier independent test, by a model.

**How it showed.** With the archive's disk not mounted, the server wrote into the mount point, reported health and
left a gap.

**Cause.** An empty folder looked like a new archive.

**Fix.** `DIR/archive-state` remembers the path that was given files. If it has none, the server writes nothing,
keeps the log and reports a problem, until they are back or a backup has finished.

**Tests.** `EmptiedArchive.W9IsLeftAloneUntilItsFilesAreBack` and `W9IsBegunAfreshByABackup` follow the first steps
on the real programs, and failed with the earlier program.

**Cost.** Emptying the archive to make room now needs a backup.

**Limit.** At a history's first start with this release there is nothing to remember yet, so an empty folder is
taken for a new archive. Once the disk is mounted, any gap is reported.

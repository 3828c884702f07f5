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

**Limit.** At a new history's first start there is nothing to remember, so an empty folder is taken for a new archive.
Once the disk is mounted, the missing files are reported. An upgraded database is assumed to have had its archive
(`OldArchive.W9IsMissedIfItsDiskIsNotMountedAtTheUpgrade`), so one that had none needs a backup to begin it.

**A second cause.** The first test failed once under ThreadSanitizer, with a gap. After a restart, log that had been
archived but not yet checkpointed counted against `archive-limit`, so an archive that could not be opened was left
behind at once. The root now records how far the archive had come.
`LogTail.WhatAFollowerHadBeforeARestartDoesNotCountAgainstItsLimit` failed before that.

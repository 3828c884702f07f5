# BQ2: a backup during a read outage renamed every file of the archive

**Found by** an independent test of the archive's fixes, by a model.

**How it showed.** The archive's files could not be read for 8 s, and a backup was taken meanwhile. All six sound files became
`.damaged`, health was ok, and no earlier backup could be carried forward.

**Cause.** The fix of [BC3](BC3-bad-sectors-that-no-backup-got-past.md) took two failed reads for a bad sector, and renamed a newest
file that `.end` did not name. The outage had left `.end` blank, and each retry found another file to be the newest.

**Fix and cost.** Those of [BQ8](BQ8-restore-without-a-renamed-file.md): the renaming is undone.

**Test.** `FaultyArchive.BQ2*`, which failed before.

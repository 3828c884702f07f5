# BQ8: a restore exited 0 without commits that had been archived

**Found by** an independent test of the archive's fixes, by a model.

**How it showed.** The newest file of an archive of 0.1 had a bad sector. After the upgrade, a backup was taken while the archive's disk
refused writes. A restore of the earlier backup then exited 0 with none of its 40 archived commits, and `verify` said ok.

**Cause.** The fix of [BC3](BC3-bad-sectors-that-no-backup-got-past.md) renamed that file to `.damaged` before anything replaced it.
The `.end` file was blank, so nothing told a reader that the archive had gone further.

**Fix.** The renaming is undone. The file stays, so a restore fails at the sector and names it.

**What was rejected.** Renaming after the next file is forced. How far an unreadable file goes is not known, so nothing could record it.

**Test.** `FaultyArchive.BQ8*`, which failed before.

**Cost.** BC3 (a) and BF2 were open again, until a fix that leaves the file in place.

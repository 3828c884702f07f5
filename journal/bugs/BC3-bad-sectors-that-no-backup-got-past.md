# BC3: two bad sectors that no backup got the archive past

**Found by** an independent test of the archive's fixes, by a model.

**How it showed.** The archive stayed stuck after two backups, with a bad sector (a) in the newest file of an archive of 0.1, or (b) in
one block of the `.end` file. In (b) every restore failed too.

**Cause.** (a) A writer passes an unreadable file on the word of the `.end` file, and 0.1 has none. (b) A block of that file was passed
if it was wrong, but not if it was unreadable.

**Fix of (b).** Once a backup is announced, the writer replaces the file, with the value of the other block. A restore treats the file
as lost, so it needs `--until`, and `verify` still names the sector.

**What was rejected.** Letting a restore trust the other block. It may be the older, and rot in the last write would pass for a tear.

**A failed fix of (a)** renamed the file to `.damaged` once a backup was announced. It was undone, as it caused
[BQ8](BQ8-restore-without-a-renamed-file.md) and [BQ2](BQ2-sound-files-renamed.md), which are worse.

**Fix of (a).** Once a backup is announced, the writer passes the file where it is, whether or not `.end` names it. That had two dangers:

- *A restore that stops short.* Nothing says how far the file goes, but it has no commit later than those that this run recovered or `.end` records.
  So the next file begins after all of those. A restore of an earlier backup must then read the file through, or fail.
- *Joining two copies.* In format 1, only the last commit of that file shows that the archive is this copy's. So the next header marks the file
  as unchecked, and no restore or survey goes from a commit with no epoch into that next file. Later formats have epochs, which a restore compares.

A backup also gets the archive past an `archive-state` with both blocks damaged, which kept it stuck in the same way.

**Tests.** `FaultyArchive.BC3*`, `Machine.unreadable_archive_file` and `Archive.ABackupGetsItPastDamageToBothBlocksOfItsState`, which failed
before. The tests of BQ8 and BQ2 now wait for the new file, and expect the same of each restore.

**Cost.** If the read error passes, an earlier backup of 0.1 still goes no further than that file. Nor does any earlier backup, if the archive was behind
when the server started. The bound on that file is false of an old disk: [that bug](CA2-a-passed-file-hid-an-old-disk.md).

## BF2: the same in a file that `.end` does not name yet

**Found by** a second independent test of the archive's fixes, by a model.

**How it showed.** The archive's disk failed after a file was made and before `.end` named it, and then that file's first sector could
not be read. The archive stayed stuck after two backups, and said so. A restore of the newest backup with that archive failed.

**Cause.** As in (a): `ArchiveWriter` passes only the file that `.end` names. From the code, a lost `.end` has the same effect.

**Fix and test.** Those of (a).

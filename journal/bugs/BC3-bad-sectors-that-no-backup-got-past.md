# BC3: two bad sectors that no backup got the archive past (one is open)

**Found by** an independent test of the archive's fixes, by a model.

**How it showed.** The archive stayed stuck after two backups, with a bad sector (a) in the newest file of an archive of 0.1, or (b) in
one block of the `.end` file. In (b) every restore failed too.

**Cause.** (a) A writer passes an unreadable file on the word of the `.end` file, and 0.1 has none. (b) A block of that file was passed
if it was wrong, but not if it was unreadable.

**Fix of (b).** Once a backup is announced, the writer replaces the file, with the value of the other block. A restore treats the file
as lost, so it needs `--until`, and `verify` still names the sector.

**What was rejected.** Letting a restore trust the other block. It may be the older, and rot in the last write would pass for a tear.

**(a) is open.** A fix renamed the file to `.damaged` once a backup was announced. It was undone, as it caused
[BQ8](BQ8-restore-without-a-renamed-file.md) and [BQ2](BQ2-sound-files-renamed.md), which are worse.

Nor can the file be passed where it is. In format 1, only the last commit of that file shows that the archive is this copy's. A writer
that passed it could add an older copy's commits, which a restore would join to the others if the error passed. Moving the file away
and taking a backup ends the problem.

**Tests.** `FaultyArchive.BC3*`, which failed before, and the known test `BC3_bad_sector_at_the_upgrade`.

**Cost.** None.

## BF2: the same in a file that `.end` does not name yet (open)

**Found by** a second independent test of the archive's fixes, by a model.

**How it showed.** The archive's disk failed after a file was made and before `.end` named it, and then that file's first sector could
not be read. The archive stayed stuck after two backups, and said so. A restore of the newest backup with that archive failed.

**Cause.** As in (a): `ArchiveWriter` passes only the file that `.end` names. From the code, a lost `.end` has the same effect.

**It is open,** since it shared the fix of (a). Its known test is in the file of (a).

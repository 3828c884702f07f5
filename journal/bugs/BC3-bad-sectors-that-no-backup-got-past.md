# BC3: two bad sectors that no backup got the archive past

**Found by** an independent test of the archive's fixes, by a model.

**How it showed.** The archive stayed stuck after two backups, with a bad sector (a) in the newest file of an archive of 0.1, or (b) in
one block of the `.end` file. In (b) every restore failed too.

**Cause.** (a) A writer passes an unreadable file on the word of the `.end` file, and 0.1 has none. (b) A block of that file was passed
if it was wrong, but not if it was unreadable.

**Fix of (b).** Once a backup is announced, the writer replaces the file, with the value of the other block. A restore treats the file
as lost, so it needs `--until`, and `verify` still names the sector.

**What was rejected.** Letting a restore trust the other block. It may be the older, and rot in the last write would pass for a tear.

**Fix of (a).** Once a backup is announced, the writer reads that file again and, if that fails too, renames it to `.damaged`, as it does
with wrong bytes. It carries on from the file before, and writes again what its log still has. Leaving the file in place was rejected. In
format 1, only its last commit shows that the archive is this copy's, so a restore could join an older copy's commits to it.

**Tests.** `FaultyArchive.BC3*`, `FaultyArchive.BF2*` and `Machine.bad_sector_at_the_upgrade`, which failed before.

**Cost.** Earlier backups meet a gap where the log no longer had that file's commits, until it is mended and put back.

## BF2: the same in a file that `.end` does not name yet

**Found by** a second independent test of the archive's fixes, by a model.

**How it showed.** The archive's disk failed after a file was made and before `.end` named it, and then that file's first sector could
not be read. The archive stayed stuck after two backups, and said so. A restore of the newest backup with that archive failed.

**Cause.** As in (a): `ArchiveWriter` passed only the file that `.end` names. From the code, a lost `.end` has the same effect.

**Fix.** That of (a).

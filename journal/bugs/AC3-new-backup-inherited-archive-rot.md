# AC3: rot in the archive's newest file ruined later backups too

**Found by** an independent test of backups and upgrades, by a model.

**How it showed.** A bit rotted at commit 6, and a backup was taken at 20. Health was ok, and none of the next 40 commits
could be restored.

**Cause.** The backup's commits followed the damage in one file, and a reader cannot pass a bad record.

**Fix.** A backup announces itself before it takes its snapshot, and the archive begins a file. A file with no commit is
read, and kept if it is sound. A restore does not open the file before.

**What was rejected.** Beginning the file when the backup has its snapshot: under load the archive is past it by then.
Skipping damage while reading: the bad record may be a grant of ids, and the next start would still cut the file there.

**What is left.** If the archive stalls for over 3 s just then, the backup goes ahead, and may need the older file.

**Tests.** `FaultyArchive.AC3*` and `Archive.AC3*`. The first script holds. `FaultyArchive.E4*` now writes 2 MiB after its
backup, so that its bad sector is still in a file that the restore needs.

**Cost.** One file and four forces for each backup, which waits up to 3 s for them. `NoteBackup` has a third stage.

**Still open.** The slow archive: `Known.AC3*`. One stall did not show it. The archive must also have over 8 MiB to catch up.

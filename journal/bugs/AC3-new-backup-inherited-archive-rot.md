# AC3: rot in the archive's newest file ruined later backups too

**Found by** an independent test of backups and upgrades, by a model.

**How it showed.** A bit rotted at commit 6, and a backup was taken at 20. Health was ok, and none of the next 40 commits
could be restored.

**Cause.** The backup's commits followed the damage in one file, and a reader cannot pass a bad record.

**Fix.** A backup announces itself before it takes its snapshot, and the archive begins a file. A restore needs no file before it.

**What was rejected.** Beginning the file when the backup has its snapshot: under load the archive is past it by then.
Skipping damage while reading: the bad record may be a grant of ids, and the next start would still cut the file there.

**What that left.** The archiver looked for an announcement only between passes, and a slow pass went on until it had caught
up, past the backup's state. One stall did not show it: the archive must also have over 8 MiB to catch up. It now looks
after each read of the log and before the write. What it read before an announcement is older than that backup's
state, so the file begins in time however slow the disk is, and also after a failure.

**Tests.** `FaultyArchive.AC3*` and `Archive.AC3*`. `Machine.backup_beside_slow_archive*` failed without the second fix. The first
script holds. `FaultyArchive.E4*` now writes 2 MiB after its
backup, so that its bad sector is still in a file that the restore needs.

**Cost.** One file and four forces for each backup, which waits up to 3 s for them. `NoteBackup` has a third stage.

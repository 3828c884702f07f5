# BQ7: a backup whose last note is lost left a false gap

**Found by** an independent test of the archive's fixes, by a model.

**How it showed.** The server was restarted while a backup wrote its manifest, and the backup exited 0. Once the files that it did not
need were removed, health said "has a gap", though it restored to the end. No data is at risk, and the next backup ends the report.

**Cause.** `take_in` tells the server that the backup has finished through the backup's view, which a restart ends. The server goes on
holding its archive to the backup before.

**Fix.** If the view has gone, the backup sends `BackupFinished`, which names its history, commit and epoch, and waits out a restart for up to
`--timeout`. The server takes note only if that is a state of its own. If it cannot be told, the backup says so, and still exits with 0.
The view is tried first, as a server of 0.2.0 knows no other way.

**What remains.** The server does not learn of a backup that is killed just after its manifest, or if it is killed itself while a hung archive
keeps it from recording the note. It then asks for another backup.

**What was rejected.** Sending the note through a new view, whose later commit could hide a true gap. Failing the backup, which would
throw a whole one away just as its server has gone.

**Tests.** `Machine.backup_across_a_restart`, which failed before, and `Archive.TakesNoNoteOfABackupOfAnotherHistoryOrCopy`.

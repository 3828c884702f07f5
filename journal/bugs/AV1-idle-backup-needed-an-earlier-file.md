# AV1: a backup of an idle server needed a file that was there before it

**Found by** reading, by a model, and then shown on the real programs.

**How it showed.** After two backups with no commit between them, the files from before the second were removed, as the
manual allows. Its restore failed.

**Cause.** The archive kept a file that had no commit yet, if it was sound.

**Fix.** Every backup begins a file, under a later name if need be. A restore starts at the last file that begins at its
backup's commit, which it finds by the headers. The check for soundness is gone.

**Test.** `Archive.AV1*`, which failed before. `Archive.AC3AFileWithNoCommit*` no longer expects the file to be kept.

**Cost.** One small file for each backup of an idle server.

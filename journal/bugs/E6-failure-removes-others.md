# E6: a failed command deleted others' files

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A restore failed, and took with it a backup and a note that had been put in its folder meanwhile.

**Cause.** It removed everything that had not been there at the start.

**Fix.** `NewFolder` lists what the command makes, the store's files included, and removes only those. Folders go
only if empty. A backup's files are made with `O_EXCL`.

**Tests.** `Backup.E6RestoreThatFailsRemovesOnlyWhatItMade` failed with the earlier program. The first case was
rerun and passes.

**Cost.** None.

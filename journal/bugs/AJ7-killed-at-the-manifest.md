# AJ7: a backup that was killed at its manifest blocked the next

**Found by** an independent test of recent fixes, by a model.

**How it showed.** It left an empty `manifest`. That did not verify, and the next backup refused the folder.

**Cause.** The name marks a finished backup, which is never cleared away, but the file was written in place.

**Fix.** It is written as `manifest.new`, forced and renamed, as the `keys.json` of a restore or load already was.

**What was rejected.** Reading the manifest to see whether it is whole, which could clear away a finished backup that has
rotted.

**Tests.** `Backup.AJ7*`, which failed before. The first script holds, with its kill aimed at the new name.

**Cost.** One more force of the folder for each backup.

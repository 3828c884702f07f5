# AJ6: a view expired with a backup of the same commit

**Found by** an independent test of recent fixes, by a model.

**How it showed.** On a tight disk, a view that kept under 200 MB got `SnapshotExpired`. It lived if one commit came
between it and the backup.

**Cause.** The fix of AF5 ended the backup's state, which all views of that commit share.

**Fix.** A state yields to a commit only while backups alone hold it. Ending the backup alone would free nothing.

**Tests.** `StoreSnapshots.AJ6*`, which failed before. The first script failed before the fix, and holds.

**Cost.** While such a view lives, commits may get `StorageFull`, as they would with the view alone.

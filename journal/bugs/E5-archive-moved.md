# E5: a moved archive could not be restored from

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A copy took the archive's path, and the server went on in the deleted file with health ok. Files
from an old and a new folder held every commit, and `restore` called one damaged.

**Cause.** The writer asked only whether some file had the name. Readers required a seal on every file but the last,
and no overlap.

**Fix.** After each write, and ten times a second when idle, the writer checks that the path leads to the very files
that it holds, and otherwise opens the archive again. Readers judge by commits and epochs, so files may overlap or
lack a seal. A new folder is a reported gap until the old files join it.

**Tests.** `Archive.E5FollowsACopyThatTakesItsPlace` and `EmptiedArchive.E5OnANewDiskRestoresWithTheOldOnesFiles`
failed with the earlier program. Both first cases were rerun and pass.

**Cost.** None.

**Limit.** Commits made between the copying and the swap are in the old folder only. That is reported as a gap.

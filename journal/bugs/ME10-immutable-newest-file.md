# ME10: an immutable newest file stuck the archive for good

**Found by** an independent test of the fixes, by a model.

**How it showed.** After a kill, no backup got the archive going again.

**Cause.** A file that depends on the tail is never passed, and this one could be neither written nor replaced.

**Fix.** A backup passes an immutable file that, once forced, has all that the tail has. If it lacks any, the archive stays stuck and names the file, since passing it would lose commits.

**Test.** `Machine.immutable_archive_file.*` failed as an expected failure.

**Cost.** None.

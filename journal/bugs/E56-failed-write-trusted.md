# E56: without `O_DIRECT`, a restart trusted a write that had failed

**Found by** a reading of the code, and shown by an independent test, by a model.

**How it showed.** The restart called the commit committed, from the kernel's cache. After a remount the database
could not start.

**Cause.** The refusal of `O_DIRECT` was ignored. The kernel marks pages clean though their write failed, so forcing
them wrote nothing.

**Fix.** Where `O_DIRECT` is refused, opening a database forces its files and drops their cached pages, so recovery
reads the disk.

**Tests.** `FileSystem.E56WithoutDirectIoTheCacheIsDroppedBeforeRecovery` failed without the fix. It checks the call,
and the script that showed the bug checks the effect on ext4: it holds.

**Why the simulator missed it.** Its disk has no cache that outlives a failed write.

**Cost.** On such a file system, a start has a cold cache.

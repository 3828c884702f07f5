# E17: a power cut after `strake init A/B` lost the database

**Found by** an independent test of storage, by a model.

**How it showed.** On a file system that drops unforced names, `A` was gone, with all its commits.

**Cause.** Only the last folder's name was forced, and only if `init` had made it.

**Fix.** `Directory::force_path` forces every folder above, along the path as given and as resolved. It runs for a new
folder, for a linked part, at each start and at `adopt`, which also forces the copied files.

**Tests.** `FileSystem.E17InitForcesEveryNameOnTheWay` failed with only the parent forced. The script that showed the
bug holds.

**Why the simulator missed it.** Its disk has no folders above the database's.

**Cost.** A few forces at each start.

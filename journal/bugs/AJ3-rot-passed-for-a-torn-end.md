# AJ3: rot in an archive passed for a torn end

**Found by** an independent test of recent fixes, by a model. AF7's fix caused it.

**How it showed.** One bit was flipped in the last commit of a format 1 archive, whose object ended in zeros. `verify`
passed, and `restore` exited with 0 a commit short. So did a file that was all zeros, and one of format 3 with no `end`.

**Cause.** A bad record counted as torn if its last sector was zeros, which a sound one's may be.

**Fix.** Only zeros from a record's start count, and not from the stamp if more follows. AC4's fix covers format 3.

**Test.** `OldArchive.AJ3*`, which failed before. It replaces the part of AF7's test that accepted a tear within a record.
The first script holds.

**Cost.** Such a tear in format 1 is reported again, with the `--until` that restores all before it.

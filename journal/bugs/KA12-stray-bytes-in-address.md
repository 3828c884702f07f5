# KA12: stray bytes in `address` made a sound disk an old one

**Found by** an independent test of damaged files, by a model.

**How it showed.** With another file's bytes in `address`, `verify` passed the database, and `serve` exited with 19 and blamed a client or the archive.

**Cause.** On a full disk, a note at byte 512 of `address` marks an old disk. The server tested only the file's size. `verify` did not look for any mark.

**Fix.** The note counts only if its word is there. `verify` ends with the check that `serve` begins with, so it exits with 19 for a marked folder.

**Test.** `OldDisk.KA12*`.

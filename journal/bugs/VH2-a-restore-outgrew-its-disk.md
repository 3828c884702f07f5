# VH2: a restore wrote more trail than its disk could hold

**Found by** an independent test by a model.

**How it showed.** A database with a `trail-limit` of 16 MiB ran on a disk of 256 MiB. A restore with the archive onto that disk exited with 11, since it wrote 270 MiB of trail.

**Cause.** A restore never trimmed the trail, and does not know the server's limit.

**Fix.** The trail leaves half of the room that it could have to the pages and the log, up to 2 GiB. Its oldest entries give way, and the restore warns of that. An option for the limit would have left the default to fail.

**Test.** `RestoredTrail.GivesUpItsOldestEntriesOnlyToFitTheDisk`.

**Cost.** On a large disk a restore still writes entries that the first start removes.

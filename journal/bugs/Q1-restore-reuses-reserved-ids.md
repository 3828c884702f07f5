# Q1: a restore handed out reserved ids again

**Found by** a reading of the code, and shown by an independent test of backups and archives, by a model.

**How it showed.** After the archive had skipped grants, 297 of 300 reserved ids were given to new objects in the
restored database.

**Cause.** That of E57: skipped log with no commit in it was not noticed.

**Fix.** That of E57: the archive writes all extents after a skip.

**Tests.** `StuckArchive.E57LosesNoGrantWithTheLogThatItSkips` failed with the earlier program. The first case was
rerun: none of the 300 came back.

**Cost.** None.

# AU3: a bad sector from before a backup still stopped a restore by time, and the archive

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** `restore --until TIME` exited with 18, for a file that the backup does not need. With the sector in the newest
file, a restart left the archive stuck, and a backup did not end that.

**Cause.** The search for a time reads the file that has the backup's own commit, and passed only wrong bytes there. A writer
could not start without reading the newest file.

**Fix.** The search passes a read error in a file that the restore does not need. Once a backup is announced, a writer that cannot
read the newest file leaves it alone, and carries on from `end` in a new one. Until the backup has finished, the survey reports the old file.

**What was rejected.** Passing every read error in the search: if it came only once, the restore would choose a later commit.

**Tests.** `FaultyArchive.AU3*`, which failed before.

**Cost.** None.

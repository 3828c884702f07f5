# BK3: health was ok while a bad sector kept every backup from the new commits

**Found by** an independent test of the archive's fixes, by a model.

**How it showed.** A block after the last commit of the newest file had a bad sector. A backup began a new file and was killed. Health
became ok, but a restore of the earlier backup stopped at that sector, 20 commits short.

**Cause.** The survey reads a file only as far as the next one's start. A restore reads it to its end, and passed wrong bytes there if
a later file had all that followed, but not a failed read.

**Fix.** A restore passes a failed read on the same condition, also while it looks for a time. `verify` still reports the sector.

**What was rejected.** Keeping the alarm until a backup has finished: the commits would stay out of reach although all can be read.
Catching the error beside `Damage`: that would also pass a failure of the disk that is being restored to.

**Test.** `FaultyArchive.BK3*`, which failed before, as did the first script.

**Cost.** None.

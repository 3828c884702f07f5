# BQ7: a backup whose last note is lost leaves a false gap (open)

**Found by** an independent test of the archive's fixes, by a model.

**How it showed.** The server was restarted while a backup wrote its manifest, and the backup exited 0. Once the files that it did not
need were removed, health said "has a gap", though it restored to the end. No data is at risk, and the next backup ends the report.

**Cause.** `take_in` tells the server that the backup has finished through the backup's view, which a restart ends. The server goes on
holding its archive to the backup before.

**It is open,** and no fix was built. A fix needs a request that names the backup's history and commit.

**What was rejected.** Sending the note through a new view, whose later commit could hide a true gap. Failing the backup, which would
throw a whole one away just as its server has gone.

**Test.** The known test `BQ7_lost_note_of_a_backup`.

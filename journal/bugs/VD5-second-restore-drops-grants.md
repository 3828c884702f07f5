# A second restore dropped grants that nobody had taken away

**Found by** two independent tests by a model (VD5 and VF5).

**How it showed.** A restore went too far back, and was served. A second one, to a later commit, lacked every grant and group from between the two commits, and said that they were lost in the first one's history.

**Cause.** Whatever a later history's newest accounts lacked counted as taken away, even if that history never had it.

**Fix.** For a history that left before the restored state, only what it once had or took away counts. Its two ends are not enough to tell, since a right can be given and taken between them.
So the restore reads its records, in those files that have any, and only if some restored right is in question. A history that began past the restored state is judged as before.
The restore now also lists the `ungrant`s of a history that was given up, as it did the revocations.

**Tests.** `SecondRestore.HasTheRightsThatTheFirstNeverHad` and `LacksThoseThatWereTakenAwayAfterTheFirst`. Both fail with the program of 0.5.0.

**Cost.** Such a restore reads more of the archive.

# KB17: the scrub skipped pages that fell due while the server was down

**Found by** a reading of the manual, by a model.

**How it showed.** After two weeks of downtime, a rotten page went unread for up to another lap.

**Cause.** The time of day alone said where a scrub began.

**Fix.** The root has the next page, and when it is due. A start goes on from there, and makes up for at most one lap, at the scrub's usual limit of speed.

**Test.** `Machine.overdue_scrub.*`, which fails without the fix.

**Cost.** 12 bytes in the root, which an idle server now writes every two minutes. Roots without them are read as before.

**Wrong guess.** At first only commits and stops wrote the root. `StoreOfManyExtents.TheScrubGetsRound*` showed that an idle server which kept being killed then made no headway.

**Open.** The log and receipts are not scrubbed. Each lap ends with a checkpoint, so no start needs log that is older, unless a stalled archive keeps it.
Receipts last 25 hours, which is less than the usual lap, and no old version outlasts a restart.

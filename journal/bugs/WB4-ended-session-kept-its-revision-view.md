# `strake end` did not stop a revision's reader

**Found by** an independent test by a model.

**How it showed.** The view read on to the end of its scan, and the program was never told.

**Cause.** A view of a revision takes any end of its session for a restart.

**Fix.** The server ends such views before it ends the session, as it does when a right is taken away. They get `SnapshotExpired`, with the reason, in libraries of 0.5.0 too.

**Test.** `ReadingOn.AViewDoesNotOutlastASessionThatAnAdministratorEnds`, which failed without the fix.

**Cost.** None.

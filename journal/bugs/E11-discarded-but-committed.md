# E11: `update` threw `HistoryDiscarded` for a commit that was in the database

**Found by** an independent test of the core, by a model.

**How it showed.** An acknowledgement was lost, and the database was restored with that commit in it.

**Cause.** The error from asking for the outcome passed for the update's own.

**Fix.** Any failure to learn the outcome leaves `OutcomeUnknown`.

**Tests.** `OwnOutcome.E11ACommitInDoubtStaysSoInANewHistory` failed before the fix. It has since been changed to drop
the held acknowledgement, which reached the client. `core/update_throws_but_committed.py` was rerun, and holds.

**Cost.** None.

# A1: creates, claims and verdicts waited for a whole large commit

**Found by** an independent test, by a model.

**How it showed.** While another client committed 120 MiB, each waited 435 to 574 forces.

**Cause.** Every reply that waits for the log was held until no large commit was partly in it.

**Fix.** A grant waits for none, a verdict only for that id's, and a claim only for those that write its
objects (`core/deferred_replies`).

**Test.** `LargeCommits.A1HoldUpOnlyTheRepliesThatTheyConcern` failed without the fix. In the first script the
longest wait is now 15 forces.

**Cost.** None.

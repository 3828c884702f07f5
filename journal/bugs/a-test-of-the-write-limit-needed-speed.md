# A test of the write limit needed a fast machine

**Found by** CI, under ThreadSanitizer, with three builds running beside it.

**How it showed.** `WriteLimit.KeysThatWereBound*` got `OutcomeUnknown` for a commit of 128 MiB.

**Cause.** Inferred: the commit outlasted the default timeout of 30 s. Another loaded run took 160 s for the test's three commits.

**Fix.** That connection waits five minutes. The test deals no fault, and its assertions are the same. Nobody else has checked this change.

**Test.** The same.

**Cost.** None.

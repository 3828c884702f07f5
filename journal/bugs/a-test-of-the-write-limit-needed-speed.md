# A test of the write limit needed a fast machine

**Found by** CI, under ThreadSanitizer, with three builds running beside it.

**How it showed.** `WriteLimit.KeysThatWereBound*` got `OutcomeUnknown` for a commit of 128 MiB.

**Cause.** The commit outlasted the default timeout of 30 s. In another loaded run each took 23 to 28 s, against 5 to 6 with no sanitizer.

**Fix.** Under that sanitizer alone, the suite waits five minutes. The test deals no fault, and its assertions are the same. [Another model](../96-weakened-tests-and-promises.md) checked the first fix, and narrowed it to this.

**Test.** The same.

**Cost.** None.

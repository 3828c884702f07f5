# E53: `update` threw although it had committed

**Found by** a model's independent test of what other tests had only suspected.

**How it showed.** With one failed allocation after the function had returned, `update` threw `bad_alloc` for a commit
that was saved. At 7 places the program was terminated.

**Cause.** Index upkeep caught only Strake's errors, the commit allocated after it was sent, and destructors allocated.

**Fix.** Upkeep throws nothing. From the sending of a commit on, any failure gives `OutcomeUnknown`, with no message if
none can be made. A destructor that fails breaks the connection instead.

**Tests.** `ShortOfMemory.E53NorDoesTheSplitOfALeafFailIt` failed before the fix, and
`E53AnUpdateThatFailsHasNotCommitted` did not finish. `leads/throws_after_commit.py` was rerun, and holds.

**Cost.** None.

# CA1b: an older claim's `ClaimLost` ended a later claim's check

**Found by** an independent test of [CA1](CA1-wider-claim-ended-the-check.md)'s fix, by a model: 1 of 1,548 random sequences, checked against the guide's table.

**How it showed.** Ana had claims of p and q, of p, and of q. All were lost, and Bo edited both parts. She dropped the first, and claimed p again in place of the second.
Her save of q got `ClaimLost`. Her save of p then overwrote Bo's edit, though her claim of p had told her nothing.

**Cause.** An object kept only the oldest check that dropped claims had left, since that refuses all that a later one would. But `ClaimLost` for any of the older claim's objects ends it.

**Fix.** An older check stands for a later one only if their claims have the same objects, by a hash of the ids.

**Tests.** `ClaimAgain.ClaimLostFromAnOlderAndWiderClaimDoesNotTellOfALaterOne` failed before.

**Not taken.** Keeping every check. A program that renews one claim by assignment would gain a check for each break.

**Cost.** An object keeps a check for each different selection that was lost unnoticed, until the program is told or stops claiming it.

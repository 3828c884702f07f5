# An account with only `add` was told who had checked a total out

**Found by** an independent test by a model.

**How it showed.** `Claimed` gave it the holder, label and number of a check-out that its own list hides.

**Cause.** The messages about claims and check-outs ignored rights. Only an add can meet one on an object that the account may not read.

**Fix.** Such an account is told only that the object is claimed or checked out.

**Test.** `LimitedCalls.AnAddIsNotToldWhoHasWhatItMayNotRead` fails without it. **Cost.** None.

The same test found that [a new account had a revoked namesake's check-outs](VF10-a-namesake-inherited-check-outs.md).

# An account with only `add` was told who had checked a total out

**Found by** an independent test by a model.

**How it showed.** `Claimed` gave it the holder, label and number of a check-out that its own list hides.

**Cause.** The messages about claims and check-outs ignored rights. Only an add can meet one on an object that the account may not read.

**Fix.** Such an account is told only that the object is claimed or checked out.

**Test.** `LimitedCalls.AnAddIsNotToldWhoHasWhatItMayNotRead` fails without it. **Cost.** None.

**Still open.** The same test found that a new account with a revoked one's name has that one's check-outs. They are stored by name, and neither a check-out nor an account records which came first.
Tying them to the account's salt needs a new format. It would also lock an engineer out of their own check-outs when their secret is replaced, which is done by revoking the account and adding it again.

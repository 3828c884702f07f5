# XA3 and XA5. Letting go of a lost claim refused adds, or waited long

**Found by** an independent test by a model, in 4941fb16. No release had them.

**How they showed.** After a lost claim was let go, an `add` to its object was refused for ever (XA3). Letting go waited 38 s for a paused server (XA5).

**Cause.** The [new check](../310-a-claim-that-is-let-go.md) ends once the object has been read, and an add never reads. The view that asks what has changed was rerun until its timeout.

**Fix.** An add passes, and does not end the check. The view has one attempt (094b8230).

**Tests.** `LetGoClaim.AnAddPassesAndEndsNothing` and `ItDoesNotWaitForAnotherSession`. Only the finder's scripts were seen to fail without the fix.

# AM1: closing a connection during a save could skip the check for a lost claim

**Found by** an independent reading of this release's fixes, by a model, and then shown by its tests.

**How it showed.** A claim was lost, and someone else changed its object. The holder's save overwrote that edit, with no
`ClaimLost`, in two ways:

1. The commit waited within its check, for the outcome of an earlier one, and the claim was released meanwhile.
2. In Python, `db.close()` had released the lost claim and was waiting to release another, when a transaction that it
   had yet to close was committed.

**Cause.** A release forgets what the claim's objects held, and an object of which nothing was known passed as unchanged.

**Fix.** An object whose claim goes during the check counts as changed. A connection marks all that it made as closed
before it waits for any of them.

**Tests.** `LostClaim.AM1...` and `Closing.test_am1_...` failed before the fix.

**Cost.** A save that such a release overtakes throws `ClaimLost` even if nobody has changed the object. AW1's fix ended that.

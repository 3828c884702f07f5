# AW1: releasing a lost claim during a save caused a false `ClaimLost`

**Found by** a reading of AM1's fix, by a model, and then shown by a test. That fix caused it.

**How it showed.** A commit waited within its check for a lost claim, and another thread released the claim. The commit
threw `ClaimLost`, though nobody else had changed the object.

**Cause.** A release forgot what the claim's objects held, so AM1's fix had to count them as changed.

**Fix.** `ClaimedObjects::Check` keeps what it needs until it ends, whether the claim is released or taken again meanwhile.

**Test.** `LostClaim.AW1*` failed before the fix, and AM1's test still passes. The simulator had excused any `ClaimLost`
on a thread other than the claim's. Each is now recorded, and the checker demands another process's write since the claim.

**Cost.** None.

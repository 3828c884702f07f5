# NG4: the `ClaimLost` of a required check-out did not count as telling

**Found by** an independent test of the fixes of check-outs, by a model.

**How it showed.** After that error, a program checked out one object of the lost file and merged. Its save was refused again.

**Cause.** The server raises that error, and did not say which check-out it meant.

**Fix.** The failure names it, in a field that earlier clients ignore.

**Test.** `Machine.required_check_out_tells.*`, which failed before.

**Cost.** None.

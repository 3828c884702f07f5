# E58: one damaged receipt made `outcome` fail

**Found by** a reading of the code, and shown by an independent test, by a model.

**How it showed.** After one flipped bit, `outcome` exited with 12 for the commits of that file.

**Cause.** The verdict was known, but the error from looking up its commit number was passed on.

**Fix.** The verdict is given without its number, whether the file is damaged or unreadable. `verify` still names the
file.

**Tests.** `StoreLedger.E58AVerdictOutlastsDamageToItsNumber` failed without the fix. The script that showed the bug
holds.

**Why the simulator missed it.** It damages no receipts.

**Cost.** None.

# A revert of 70,000 large objects was refused

**Found by** an independent test by a model (VJ6).

**How it showed.** After 20 s it said that an update that has locked the database cannot send an upload.

**Cause.** It compared each large object with its old bytes by reading it in the update. That locked each chunk's page, and at 65,536 locks the database.

**Fix.** It reads them in the view of the present that it already has. The file is locked, so that is the same state, but for what the update itself has written.

**Test.** `LargeUpdate.ARevertTakesNoLockToCompareALargeObject`, which failed without the fix.

**A flaw in the fix.** An update that had lost its lock could see an object that the view lacked, and threw `NotFound` where it should be rerun. Seeds 797 and 301100537 found it, and such an object now counts as different. No script covers that.

**Cost.** None.

# WE4: adopting on a full disk still moved positions

**Found by** an independent test by a model, of the fix for VC6.

**How it showed.** The first start after `adopt --new-history` had a full disk. After a restart, the kept commits were under the new history's id.

**Cause.** Saving stopped at the first volume that had no room, so the two empty ones that part the histories were never made.

**Fix.** Each volume takes its number at its first try, and later ones are made whether or not it fitted.

**Test.** `StoredTrail.AnAdoptionOnAFullDiskMovesNoPosition`.

**Cost.** None. The entries that never fitted are missing after a restart, as on any full disk, even if the log still has them.

# BH2: `drop_file` got `ClaimLost` for an object that had already gone

**Found by** an independent test of the core, by a model.

**How it showed.** A claim was lost, and someone else erased its object. Dropping that object's file then threw `ClaimLost` every time,
and claiming again gave `NotFound`.

**Cause.** A drop clears whole pages, and the check counted every claimed id on such a page as written.

**Fix.** It counts only those that the clear names. A clear of a damaged page names none, and still counts all.

**Test.** `LostClaim.BH2*`, which failed before.

**Cost.** None.

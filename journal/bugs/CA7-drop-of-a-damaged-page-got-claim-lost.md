# CA7: `drop_file` got `ClaimLost` for an erased object on a damaged page

**Found by** an independent test of the release, by a model. [BH2](BH2-drop-got-a-false-claim-lost.md) had left it.

**How it showed.** A claim was lost, someone else erased its object, and the page was damaged. Dropping the file then threw `ClaimLost` every time,
though it would overwrite nothing, and the object could not be claimed again.

**Cause.** A clear of a damaged page names no objects, so the check took every claimed id there as written, and an absent object as changed.

**Fix.** A commit that finds an object absent and leaves it so has not changed it. Another's edit that the drop would erase still gives `ClaimLost`.
If the claimed object is itself among the lost ones, nothing can be compared, and the drop gets `Corrupt` until the claim is released.

**Test.** `W5.ADropIsRefusedUnderALostClaimOnlyIfItErasesAnothersEdit`, which failed before. On the real programs, with a byte of the page's image
changed, the drop raised `ClaimLost` before the fix and commits after it.

**Cost.** None.

# AK4: after 4,096 small uploads, one of 3 KB failed a large update

**Found by** an independent test of this release's fixes, by a model. R3's fix caused it.

**How it showed.** An update that had locked every index threw `LimitExceeded` as it published the last upload. The
earlier release committed it.

**Cause.** Uploads of up to 2 KB used up the 8 MiB that spares larger ones a commit of their own.

**Fix.** AB1's: the allowance is 128 MiB, which is all that the earlier release could commit. The script was rerun, and
holds. There is no further cost. Past the 128 MiB, the update carries such an upload as a write: see R3.

**Tests.** `LargeUpdate.AK4*` is the case itself, and `FullOfUploads.R3*` the same past the larger allowance.

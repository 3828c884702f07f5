# One failed rename left a cluster's archive stuck

**Found by** an independent test of the fixes of the archive's fence, by a model. It was never released.

**How it showed.** Every retry failed with "File exists", whatever backups were taken.

**Cause.** [LA12's fix](LA12-fence-rested-on-locks-and-names.md) makes a file in the primary's own folder and renames it out. After a failed rename it stayed there.

**Fix.** Each claim empties that folder first.

**Test.** `ArchiveReigns.WhatAFailedRenameLeftKeepsNoFileFromBeingMade`.

**Cost.** None.

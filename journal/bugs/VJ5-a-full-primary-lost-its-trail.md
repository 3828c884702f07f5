# VJ5: a primary that handed over for a full disk lost part of its trail

**Found by** an independent test by a model.

**How it showed.** All three disks filled, users erased, and room was made on the standbys first. The old primary's trail lacked 1,923 of 4,000 commits, with no restart.

**Cause.** A primary reopened its store after handing over for any trouble with its disk. That dropped the entries that were waiting in memory for room.

**Fix.** A full disk is not a sick one, so the store stays open, as in a switchover.

**Test.** `MembersTrails.APrimaryThatHandsOverForAFullDiskKeepsWhatItCouldNotSave`. **Cost.** None.

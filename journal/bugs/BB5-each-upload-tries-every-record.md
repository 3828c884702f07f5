# BB5: each upload tried every record that others had open

**Found by** an independent test of the fixes to uploads, by a model.

**How it showed.** While one client published 2,000 uploads, another, 10 ms away, took 45 s to save one of 3 MiB.

**Cause.** A sweep ran an update, of two round trips, for each record of another connection, only to be told `Claimed`.

**Fix.** A sweep ends after eight records that it could not discard. It starts at a random place, since a connection may
make only one upload, and the first eight may stay in use. What protects a live upload is unchanged.

**Test.** `ManyUploads.BB5ThoseOfOthers*` failed before. The other two `BB5` tests check that orphans still go.

**Cost.** While others have eight or more records open, an orphan may outlast some sweeps. A sweep still reads the whole list.

# AE3: publishing thousands of uploads took quadratic time

**Found by** a model's reading of the code, and then shown by its test.

**Cause.** Before its first commit, each upload read the whole list of records to find orphans.

**Fix.** While a connection has more than 16 records open, its new uploads share sweeps, so that each pays for 16 of them.

**Test.** `ManyUploads.AE3*` counts steps. A first version counted page hits, and passed without the fix.

**Cost.** On such a connection, an orphan may last for some more uploads. BB5 bounds what the records of other
connections cost.

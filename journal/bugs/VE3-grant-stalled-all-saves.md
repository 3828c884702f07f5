# Each grant stopped all saves

**Found by** an independent test by a model.

**How it showed.** With 2,000 limited accounts connected, in a group that may read 3,000 files, a grant to an unrelated account stopped every save for 0.35 s.

**Cause.** Each change rebuilt the rights of every connected account inside the core, and each account had its own copy of its groups' grants.

**Fix.** A change rebuilds one table, that of the account or group which it names. Only the accounts that it concerns take new rights, which are lists of shared tables.

**Test.** `ChangingRights.AGrantCostsWhatItChanges` counts the grants that the core visits, which 0.5.0 did not count. With the load above, a save now waits 0.011 s at most, as with no grant.

**Cost.** A check of a right looks in one table for each of the account's groups, and not in one in all.

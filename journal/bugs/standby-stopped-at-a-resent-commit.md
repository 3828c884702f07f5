# A standby stopped at a commit that it was sent again

**Found by** the simulator, in 2 of 20,000 cluster seeds. It was never released.

**How it showed.** A standby whose log had rotted ended with "a commit is missing before this one". Nothing was lost.

**Cause.** Replay begins at the first part of a large commit, which can lie before commits that the checkpoint holds. The damage cut the log between the two. Recovery skips such commits, but following did not.

**Fix.** Following skips them too. The log's chain of checksums shows that they are the same commits.

**Test.** Cluster seeds 5003501 and 5006913 fail without it, at 9ff28e8a. So does `StoreFollowing.KF2*`, which was added later.

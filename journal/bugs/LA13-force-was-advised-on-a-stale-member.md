# LA13: the status advised `force` on a member that lacked confirmed commits

**Found by** an independent test of a cluster's operations, by a model.

**How it showed.** A deposed primary had eight unconfirmed commits, and its successor one that was confirmed. The status said to force
the member with the newest commit.

**Cause.** Commit numbers were compared without their terms.

**Fix.** The status names the running member whose log ranks highest, as a founding would. `force` reads its folder's rank, and refuses if a
running member's is higher, or if the folder was retired by `dissolve`. `--anyway` overrides both.

**Tests.** `BestCopy.LA13*`, and `Cluster.old_folders.one_survivor_is_forced_and_grows_again`, which forced the worse of two folders and now
meets the refusal first. It costs nothing.

**What it cannot see (KA8).** Members that are stopped or cut off. Likewise for `vouch`: if the primary is lost, one standby lagged and the other's whole
volume went back, the two running disks are exactly as they would be had the last commit never been made. Only the archive could tell, and `vouch` does not wait for it.

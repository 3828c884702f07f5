# CC6: `force` led to a dead end

**Found by** an independent test of 02f84ef, by a model.

**How it showed.** After the other folders were emptied, as the command said, no member could be added, and a restart never served.

**Cause.** `force` kept the old etcd, whose quorum lay in those folders.

**Fix.** It makes a new cluster of one, which founds its own etcd.

**Tests.** `Cluster.old_folders.one_survivor_is_forced_and_grows_again`.

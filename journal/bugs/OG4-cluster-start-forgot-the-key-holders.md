# OG4: `cluster start` forgot who has the keys

**Found by** an independent test of a cluster's operations, by a model.

**How it showed.** On a dissolved folder, it ended the problem about a revoked holder of the keys, though they were unchanged.

**Cause.** It moves the database's files to the first server's folder, and `key-holders` was not on their list.

**Fix.** It is now.

**Test.** `Cluster.key_holders_move_too`.

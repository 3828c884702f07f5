# etcd's log grew in memory without bound

**Found by** an independent test of what the code assumes of its surroundings, by a model.

**How it showed.** Without a quorum it grew by 37 MB a day.

**Cause.** It was removed only when a voter started.

**Fix.** It is emptied when it passes 256 KiB.

**Test.** `Cluster.reach.etcds_log_is_kept_short` fails at 34b6c220.

**Cost.** Older lines are lost.

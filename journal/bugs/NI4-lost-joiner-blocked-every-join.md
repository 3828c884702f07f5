# A lost joiner blocked every join

**Found by** an independent test of the cluster, by a model.

**How it showed.** The first joiner was lost after it got its vote, and before it was in sync. The first member served on without a quorum, so `replace` had no effect, and `vouch` was refused.

**Cause.** etcd counted as lost only if a running member had no vote.

**Fix.** It also does if fewer than two vote. The status then names `vouch`, which founds etcd anew.

**Test.** `Cluster.lost_joiner.*`, which was an expected failure.

**Cost.** None.

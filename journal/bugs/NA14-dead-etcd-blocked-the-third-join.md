# The death of the second member's etcd blocked the third join

**Found by** an independent test of the cluster, by a model.

**How it showed.** The two served on without a quorum. The status advised only `join`, which failed, and `vouch` was refused.

**Cause.** `vouch` was allowed beside a serving primary only while that was alone in sync.

**Fix.** It is advised and allowed whenever the running members could not found etcd unaided.

**Test.** `Cluster.growth.the_third_joins_after_the_seconds_etcd_has_died`.

**Cost.** None.

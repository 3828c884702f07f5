# CC7: the status was clean though no failover could come

**Found by** an independent test of 02f84ef, by a model.

**How it showed.** An etcd that had lost its files founded a cluster of one. Under an alarm no failover came either.

**Cause.** etcd was restarted on whatever data it had, and the status did not ask it.

**Fix.** Its data is never used twice. Each member asks its etcd for its voters and alarms, and `can_lose_one` depends on the answers.

**Tests.** `Cluster.failover.an_etcd_that_dies_is_replaced_and_one_that_hangs_is_reported`. No test raises an alarm.

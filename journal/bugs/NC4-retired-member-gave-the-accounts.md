# A retired member spoke for a local cluster

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** After `dissolve`, `user list yard` listed a standby's old accounts.

**Cause.** Any member's folder stood for the cluster's.

**Fix.** Commands refuse that folder once one of its members is retired. Name the folder that stayed.

**Test.** `Cluster.on_one_machine.no_member_speaks_for_a_dissolved_cluster`.

**Cost.** None.

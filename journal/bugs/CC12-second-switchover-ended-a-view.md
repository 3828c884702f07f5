# CC12: a second switchover ended a long view

**Found by** an independent test of 02f84ef, by a model.

**How it showed.** A `view` that outlasted its timeout failed at its second switchover, and any switchover ended a backup.

**Cause.** The time for reruns was counted from the first break.

**Fix.** It begins again whenever another member serves, up to 32 times, and a backup carries on there.

**Tests.** `Failover.ManyDoNotEndALongView` and `Cluster.failover.a_backup_carries_on`.

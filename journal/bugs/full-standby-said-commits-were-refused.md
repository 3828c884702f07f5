# A full standby said that commits were refused

**Found by** use of the cluster.

**How it showed.** The cluster's status and the standby's health said "the disk is full, so commits are refused", while commits went on without it.

**Cause.** A standby reported its store's problems in a single server's words.

**Fix.** It leaves that one out. The cluster's status already says that it is out of sync because its disk is full.

**Tests.** `Cluster.failover.a_full_standby_is_named_and_commits_go_on`, which failed before.

# `strake put` failed at a failover

**Found by** use of the cluster.

**How it showed.** It exited with 4 and saved nothing, though the manual says that programs carry on.

**Cause.** It prints its id first, and an id that the caller holds does not outlive its session.

**Fix.** In a new session it prints another id and tries again. `strake outcome` takes the last of several lines, so `id=$(strake put …) || strake outcome "$id"` still works.

**Tests.** `Cluster.failover.a_put_that_a_failover_aborts_is_made_again`, which failed before.

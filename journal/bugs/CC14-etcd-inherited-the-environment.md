# CC14: etcd inherited the server's environment

**Found by** an independent test of 02f84ef, by a model.

**How it showed.** With `https_proxy` or `ETCD_*` set, the cluster could not be set up.

**Cause.** etcd reads both.

**Fix.** It is given an environment of its own, and only flags that 3.4 to 3.6 all document.

**Tests.** `Cluster.failover.etcd_inherits_no_settings`. Only 3.4.23 has been run.

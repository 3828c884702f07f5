# A joiner counted before it had a copy

**Found by** an independent test of the cluster, by a model.

**How it showed.** A restart of the second member during its copy left the cluster unable to grow (MA3). If it was taken away instead, the first could restart only by `force` (LD8).

**Cause.** As soon as it started, it became one of two voters in etcd, and the first member recorded that it was no longer alone.

**Fix.** Until the cluster is formed, a joiner takes its copy first, and does both only then. The model already let a joiner hold part of the log before it met anyone. If it restarts between its copy and being in sync, the status names `vouch`, and the command no longer refuses.

**Test.** `FirstCopy.*` in `tests/rules/cluster`, which fail without the fix, and `Cluster.growth.*`.

**Cost.** The joiner's etcd starts after its copy, and not beside it.

**Left.** A joiner that is lost for good once its copy has opened still counts as met. The first member then needs `force` after a restart, as either of two members does.

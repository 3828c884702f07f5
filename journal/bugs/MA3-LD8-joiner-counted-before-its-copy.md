# A joiner counted before it had a copy

**Found by** an independent test of the cluster, by a model.

**How it showed.** A restart of the second member during its copy left the cluster unable to grow (MA3). If it was taken away instead, the first could restart only by `force` (LD8).

**Cause.** As soon as it started, it became one of two voters in etcd, and the first member recorded that it was no longer alone.

**Fix.** Until the cluster is formed, a joiner takes its copy first, and does both only then. The model already let a joiner hold part of the log before it met anyone. If it restarts between its copy and being in sync, the status names `vouch`, and the command no longer refuses.

**Test.** `FirstCopy.*` in `tests/rules/cluster`, which fail without the fix, and `Cluster.growth.*`.

**Cost.** The joiner's etcd starts after its copy, and not beside it.

**The rest.** A joiner that was lost between its copy and being in sync still counted as met. A primary now records that only just before the swap that adds it
(`FirstCopy.LD8*`). From then on the swap may have been written, so the joiner must count. The model was not changed for this.

A joiner that had been *replaced* before its copy came with a doubt, and so counted at once (NA13, found by an independent test of the core and the cluster, by a model). It gets none while the first member has met nobody
(`Cluster.growth.a_joiner_that_is_replaced*`).

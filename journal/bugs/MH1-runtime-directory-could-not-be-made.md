# etcd's folder could not be made again under /run

**Found by** an independent test of the cluster, by a model.

**How it showed.** The cluster stopped when `$RUNTIME_DIRECTORY` was removed from a folder that only root may write.

**Cause.** There was no second place.

**Fix.** It then uses `/dev/shm`.

**Test.** `Cluster.reach.etcd_moves_if_only_root_could_make_that_again`.

**Cost.** None.

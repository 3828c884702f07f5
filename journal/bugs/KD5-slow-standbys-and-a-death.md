# Standbys were dropped as slow, and then the primary died

**Found by** a trial on five machines, and the manual's example in CI.

**How it showed.** Standbys were dropped for 1 to 13 s. The example once had no takeover in time, which was put down to that.

**Cause.** A drop cannot stop the cluster. The set never falls below two, and a stall costs no member its trust or its vote. So one survivor may stand, the other seconds it, and the new primary
takes it back at once, since slowness and back-off belong to one term. A death does stop a founding, but that begins only after etcd has failed for 5 s. The example's likely causes were
[KD4](KD4-stalls-deposed-primaries.md) and [KF1](KD5-KF1-start-returned-too-soon.md).

**Fix.** None beyond those two.

**Tests.** `Cluster.slow_standbys.*` has real standbys dropped in turn, and kills the primary while one is out. `SlowStandbys.*` also kills it in the middle of a drop. They guard what already held.

# CC5: a healthy member wiped its own voter

**Found by** an independent test of 02f84ef, by a model.

**How it showed.** One link broke, and then one member died. Nothing committed until it returned.

**Cause.** A member took its etcd's lack of a leader for damage, and removed it.

**Fix.** A voter that runs is kept, whatever ails it. One that has ended rejoins as a learner, through a quorum (F18).

**Tests.** `Cluster.partitions.a_broken_link_costs_no_voter`.

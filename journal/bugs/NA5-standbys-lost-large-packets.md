# A wrong MTU between the standbys went unseen

**Found by** an independent test of the cluster, by a model.

**How it showed.** `can_lose_one` was true, but nothing committed once the primary had died.

**Cause.** Standbys send each other only small messages.

**Fix.** The lane for the log carries 9 KiB when it opens and each second, and counts only once that has arrived.

**Test.** `Cluster.matrix.a_link_loses_large_packets`.

**Cost.** 18 KiB a second from each member.

# Silent addresses kept a member out

**Found by** an independent test of the cluster, by a model.

**How it showed.** Eight of them came before the member's own.

**Cause.** Each had 200 ms to itself, and a call begins again after 1 s.

**Fix.** They share 600 ms, in the same order.

**Test.** `Cluster.reach.a_member_is_found_behind_many_silent_addresses`.

**Cost.** With over three addresses, each has a shorter head start.

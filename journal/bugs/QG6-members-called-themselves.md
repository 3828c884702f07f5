# QG6: members called themselves

**Found by** an independent test, by a model.

**How it showed.** No cluster formed if each name also listed a private bridge, which has the same address on every machine.

**Cause.** The system sorts that address first, and a member with a name listens on every address.

**Fix.** A machine's own addresses come last. A name that lists an own address and a silent one now costs a call up to 200 ms.

**Test.** `Cluster.reach.a_private_bridge_that_every_name_lists_is_passed_over`, which fails on 0.4.0.

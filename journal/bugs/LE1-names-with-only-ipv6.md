# Members with names listened only on IPv4

**Found by** an independent test of what the code assumes of its surroundings, by a model.

**How it showed.** Members whose names had only IPv6 addresses said that they were ready, and refused every connection.

**Cause.** Every name became 0.0.0.0.

**Fix.** They listen on `[::]`, for both families, if the machine has IPv6.

**Test.** `Cluster.reach.names_may_have_only_ipv6_addresses` fails at 34b6c220.

**Cost.** A firewall must now cover IPv6 for the first two ports, as it had to for etcd's.

# `cluster replace` waited in vain

**Found by** an independent test of the cluster, by a model.

**How it showed.** If service stopped just after it was given, it waited out its timeout.

**Cause.** It chose once, at its start, between asking a primary for a new name and taking the old one.

**Fix.** It chooses at each try. Once it has asked for a name, it takes the listed one only when etcd has lost its quorum for good, since the change could otherwise still be written.

**Test.** `Cluster.growth.replace_goes_on_though_service_stops`, which was an expected failure.

**Cost.** None.

**At a new address** it needs a primary. If only an operator can bring one, it now fails within seconds and names the step
(`Cluster.growth.replace_at_a_new_address*`). It does not vouch by itself, since that is the operator's word. The first test has its timeout of 10 s back.

# QG9: etcd 3.7 renamed a setting

**Found by** an independent test, by a model.

**How it showed.** A stand-in for etcd 3.7 refused members that called from their machines' other addresses. 3.7 itself has not been run.

**Cause.** The setting that admits them was given only by its earlier name.

**Fix.** Each start of etcd first asks its version, since etcd may be upgraded under a running member.

**Test.** `Cluster.reach.members_may_call_from_second_addresses_with_etcd_3_7`, with such a stand-in, which fails on 0.4.0.

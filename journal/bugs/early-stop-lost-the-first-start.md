# A first member that was stopped just after its start needed `vouch`

**Found by** use of the cluster.

**How it showed.** After `cluster init`, a start and an immediate SIGTERM, the next start waited for an operator.

**Cause.** The start used the grant up, and only a member that was already serving passed it on. It was also taken before signals were caught.

**Fix.** A member that has not served passes on the grant as it found it, and catches signals first.

**Tests.** `Cluster.old_folders.a_member_that_is_alone_may_be_stopped_as_soon_as_it_has_started`, which failed before.

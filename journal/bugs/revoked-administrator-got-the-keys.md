# A member that had missed a revocation obeyed that administrator

**Found by** reading.

**How it showed.** A revoked administrator could run `cluster replace` against a member that had been stopped or cut off, and was given the database's keys. `vouch` worked too.

**Cause.** Each member judged an account by its own store.

**Fix.** Only a primary with a lease does so. Any other has a second member confirm the account, and neither does while its log has a revocation that it has not applied. The status is still given, since it is needed most when a member is alone.

**Tests.** `Cluster.partitions.a_member_that_missed_a_revocation_gives_that_administrator_nothing`, which failed before.

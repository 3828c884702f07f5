# CC4: a revocation on a cut-off standby was lost

**Found by** an independent test of 02f84ef, by a model.

**How it showed.** `user revoke` exited with 0, and the account went on writing.

**Cause.** Accounts were a file in each member's folder.

**Fix.** They are records of the log. The command goes to the primary, and succeeds only once its record is durable.

**Tests.** `Cluster.partitions.accounts_change_through_any_member_that_reaches_the_primary`.

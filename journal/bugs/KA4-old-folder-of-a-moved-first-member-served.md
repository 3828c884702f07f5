# KA4: the old folder of a moved first member served beside the cluster

**Found by** a reading of the manual, and shown by an independent test of a cluster's operations, both by models.

**How it showed.** A lone first member was stopped, moved, vouched for and joined by two more. Its old folder was started in the old place within
ten minutes. It served old data to the cluster's clients, and their commits were lost.

**Cause.** A clean stop granted the next start on that machine, and a start elsewhere could not use the grant up.

**Fix.** A stop grants nothing. And a primary shows its newest commit to a member that it hears serving alone, which then stops
([KA5](KA5-folder-from-before-the-cluster-served.md)).

**Test.** `Cluster.old_folders.a_member_that_is_alone_needs_an_operator_after_a_clean_stop_too`. Three tests that restarted a lone member now vouch for it.

**Cost.** A first member that is restarted before another has joined always needs `vouch`.

**Still open.** `init` and `force` grant the first start, or the manual's set-up would need `vouch` too. So a folder that is moved before
it was ever started has the same hole for ten minutes, until it hears the others.

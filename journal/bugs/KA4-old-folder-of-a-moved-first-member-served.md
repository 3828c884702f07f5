# KA4: the old folder of a moved first member served beside the cluster

**Found by** a reading of the manual, and shown by an independent test of a cluster's operations, both by models.

**How it showed.** A lone first member was stopped, moved, vouched for and joined by two more. Its old folder was started in the old place within
ten minutes. It served old data to the cluster's clients, and their commits were lost.

**Cause.** A clean stop granted the next start on that machine, and a start elsewhere could not use the grant up.

**Fix.** A stop grants nothing. And a primary shows its newest commit to a member that it hears serving alone, which then stops
([KA5](KA5-folder-from-before-the-cluster-served.md)).

**Test.** `Cluster.old_folders.a_member_that_is_alone_needs_an_operator_after_a_clean_stop_too`. Three tests that restarted a lone member now vouch for it.

**Cost.** A first member that is restarted before another has joined always needs `vouch`.

**Before the first start.** `init` and `force` still grant that, so a folder that was moved earlier had the same hole. The folder now notes that its grant is
outstanding. Where the grant is not found, `vouch` is refused until it has lapsed: after ten minutes of running, or twenty since `init` by the clocks.
`Cluster.vouching.a_folder_that_was_moved*` shows it. A reboot cost as long, until [NE9](NE9-forced-member-waited-ten-minutes.md) was fixed. Removing the grant instead would have added a step to every set-up.

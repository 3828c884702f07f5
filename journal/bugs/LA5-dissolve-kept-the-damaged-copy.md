# LA5: `dissolve` kept the one damaged copy

**Found by** an independent test of a cluster's operations, by a model.

**How it showed.** One block of the primary's page file had rotted unnoticed. `dissolve` said that the other two folders could be
emptied, and the object was lost with them.

**Cause.** It checked that the primary had every commit, and not that it could still read them.

**Fix.** Before anyone is stopped, the primary reads its pages, receipts, journal and log, and mends them from the others, as it does before
it sends a copy (`cluster/store_check`). If anything stays damaged, `dissolve` exits with 4 and the cluster serves on.
That check passed over pages that it could not read in an outage of the disk. It now fails, for copies too.

An offline `verify` after the stop was not chosen: it would mend nothing, and the whole read would be downtime.

**Tests.** `Cluster.commands.dissolving_first_mends_the_folder_that_stays` and `BeforeDissolving.LA5*`.

**Cost.** `dissolve` begins later by the time of one `verify`, during which the cluster serves.

**The same mistake in `force`,** which also says to empty the other folders. It now verifies its folder first, and takes a damaged
one only with `--anyway`. The test is `Cluster.commands.a_damaged_folder_is_forced_only_on_request`.

An independent test of the fix, by a model, found MF13: both copies of an idle primary's root could be rotten. A clean stop now rewrites
any that is (`StoreDamage.MF13*`).

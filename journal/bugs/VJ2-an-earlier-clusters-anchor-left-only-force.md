# An earlier cluster's anchor left only `force`

**Found by** an independent test by a model.

**How it showed.** A cluster was dissolved and set up again on its own machines, as for new keys. The first member restarted during the first copy. Nobody served, and `vouch` was refused, though no disk had lost anything.

**Cause.** The joiner's machine had an anchor from the earlier cluster, which gave its empty folder a doubt. The first member counts a joiner that has a doubt, and then needs two members that have none.

**Fix.** A member with no store does not answer to anchors of generations that its own has replaced. They still judge the copy that it gets. An anchor of the present cluster counts as before,
since it may be all that shows that both disks have gone back. Ignoring every joiner's doubt would have lost that.

The new test showed a second fault. `vouch` asks each member in turn, and the word for the first was enough. The second then refused, since the cluster served, and the command failed. It now takes that for success.

**Test.** `Cluster.growing_again.and_its_first_member_restarts_during_the_first_copy`, which fails without the fix.

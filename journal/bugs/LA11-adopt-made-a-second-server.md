# LA11: `adopt --new-history` made a second server of a member

**Found by** an independent test of a cluster's operations, by a model.

**How it showed.** An operator adopted a member's rolled-back folder and started it with `listen` set. Clients with the cluster's URL read
old data there, and saved commits that the cluster never had.

**Cause.** Two. The command removed `member` without a word. And clients followed the first server of a later generation
that welcomed them, so a trial restore at a member's address drew them too.

**Fix.** `adopt --new-history` refuses a member's folder, and names `cluster force`. A client passes over a later generation until every other
address has refused it or shown that it is no longer the cluster's, or until no member has named a primary for 2 s.

An independent test of this fix, by a model, found three mistakes in it:

| | Mistake | Now | Test |
|---|---|---|---|
| ME1 | The last folder could not be served once its `member` was lost | `force --anyway` makes it a single server's | `the_last_folder_is_forced*` |
| ME2 | `dissolve` gave the very next generation, to spare clients the wait, so an earlier trial outranked it | It gives the time again | `a_dissolved_cluster_outranks*` |
| ME3 | Failures from an outage of the client's own network counted as refusals | Every address is dialled afresh | `SearchBesideARestore.ME3*` |

**Tests.** `Cluster.old_folders.a_members_folder_is_not_adopted*` and `clients_pass_over_a_restore*`, and `SearchBesideARestore.LA11*`.

**Cost.** After a restore, `force` or `dissolve`, a connection by the earlier URL takes 2 to 3 s for as long as one of its addresses is silent. A new URL ends that.

**What it cannot see.** A client that reaches no member at all cannot tell a trial from a real restore, as while all three restart.
A flag that marks a restore as real would tell them apart, but 0.3.0 promises that clients follow a plain one.

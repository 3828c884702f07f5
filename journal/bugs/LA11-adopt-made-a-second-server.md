# LA11: `adopt --new-history` made a second server of a member

**Found by** an independent test of a cluster's operations, by a model.

**How it showed.** An operator adopted a member's rolled-back folder and started it with `listen` set. Clients with the cluster's URL read
old data there, and saved commits that the cluster never had.

**Cause.** Two. The command removed `member` without a word. And clients followed the first server of a later generation
that welcomed them, so a trial restore at a member's address drew them too.

**Fix.** `adopt --new-history` refuses a member's folder, and names `cluster force`. A client passes over a later generation until every other
address has refused it or shown that it is no longer the cluster's, or until no member has named a primary for 2 s.

`dissolve` now gives the very next generation, which clients follow at once. Otherwise every program with the cluster's URL would wait
those 2 s for good, once the other machines were switched off.

**Tests.** `Cluster.old_folders.a_members_folder_is_not_adopted*` and `clients_pass_over_a_restore*`, and `SearchBesideARestore.LA11*`.

**Cost.** After a restore or `force`, a connection by the earlier URL takes 2 to 3 s for as long as one of its addresses is silent. A new URL ends that.

**What it cannot see.** A client that reaches no member at all cannot tell a trial from a real restore.

# Stale members accept a revoked administrator

**Found by** a review of the cluster, by a model.

**How it shows.** One member is on an old disk that it cannot detect, one missed a revocation, and the third is down. The revoked administrator's `cluster replace` gets the keys.

**Cause.** The two hold exactly what they would hold had the third been lost before the revocation. Whatever lets an administrator's URL bring that cluster back also works for the revoked one.

**Fix.** Only a member that has caught up since its start, and has not heard that it was dropped, gives out the keys.

**Test.** `Cluster.keys.members_that_have_not_caught_up_give_them_to_nobody`.

**Cost.** After a power cut that empties one member, `vouch` must come before `replace`. `Cluster.old_folders.three_go_on*` now meets that refusal first.

**Left.** The same URL can still `vouch`, which undoes the revocation like any other change that both members lack. That is [KA8](KA8-vouch-against-the-evidence.md), and an archive prevents it.

A model's test of this fix showed that a member which was only cut off still counts as caught up (NE1, open). It also found that a refused account was recorded as
holding the keys (NE5). The refusal now comes first, which the same test checks.

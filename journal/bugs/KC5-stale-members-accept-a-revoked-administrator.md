# Stale members accept a revoked administrator (open)

**Found by** a review of the cluster, by a model.

**How it shows.** One member is on an old disk that it cannot detect, one missed a revocation, and the third is down. The revoked administrator's `cluster replace` gets the keys.

**Cause.** The two hold exactly what they would hold had the third been lost before the revocation. Whatever lets an administrator's URL bring that cluster back also works for the revoked one.

**Tried, and undone.** Only a member that had caught up since its start gave out the keys. A model's independent test got them all the same (NE1): a member that was only
cut off still counted, and the revoked URL could `vouch` first. The rule also ended `replace` after a power cut that emptied one member. The only whole fix is for both commands
to need a member's folder while nobody serves, which changes how operators recover.

**Tests.** `Known.KC5_*` and `Known.NE1_*`, expected failures.

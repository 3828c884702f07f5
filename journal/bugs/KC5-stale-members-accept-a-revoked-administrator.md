# Stale members accept a revoked administrator (open)

**Found by** a review of the cluster, by a model.

**How it shows.** One member is on an old disk that it cannot detect, one missed a revocation, and the third is down. The revoked administrator's `cluster replace` gets the keys.

**Cause.** The two hold exactly what they would hold had the third been lost before the revocation. Whatever lets an administrator's URL bring that cluster back also works for the revoked one.

**Considered, and not built.** If only a serving member gave out keys, the same URL could `vouch` first and then ask. That would also end `replace` after a power cut that emptied one member. The only whole fix is for both commands to need a member's folder while nobody serves, which changes how operators recover.

**Test.** `Known.KC5_*`, an expected failure.

# Stale members accepted a revoked administrator

**Found by** a review of the cluster, and NE1 by an independent test of its first fix, both by models.

**How it showed.** One member was on an old disk that it could not detect, one had missed a revocation, and the third was down. The revoked administrator's `cluster replace` got the keys.

**Cause.** The two held exactly what they would hold had the third been lost before the revocation, and each took the other's word for the account.

**Fix.** Only a primary with a lease gives the keys to an account that does not [have them already](KC1-revoked-administrator-kept-the-keys.md). If such an account has vouched, the members
withhold them until somebody who has them vouches too, or three are in sync. Memory is enough for that, since a restart of either needs another `vouch`.

**Tests.** `Cluster.stale_members_keep_the_keys.*` and `Cluster.cut_off_member_keeps_the_keys.*`, which were expected failures, and `Cluster.keys.*`.

**Cost.** After a second failure, an administrator who has never run `join` or `replace` needs a `vouch` on a member's folder before either.

**Wrong guesses.** First, only a member that had caught up since its start gave out the keys. But one that was only cut off still counted, and the revoked URL could `vouch` first (NE1).
That rule also ended `replace` after a power cut that emptied one member. Then `vouch` itself was refused to accounts without the keys, which took back what 0.3.0 allowed.

**Left.** Any administrator that the members know may vouch, and a wrong `vouch` loses a revocation like any other commit (KA8). That account then reads and writes again, but gets no keys.
Where nobody is on record, as after 0.3.0 or `cluster start`, `admin` is taken to have them. A first member that has met no other believes its own disk, as a single server does.

# Stale members accepted a revoked administrator

**Found by** a review of the cluster, and NE1 by an independent test of its first fix, both by models.

**How it showed.** One member was on an old disk that it could not detect, one had missed a revocation, and the third was down. The revoked administrator's `cluster replace` got the keys.

**Cause.** The two held exactly what they would hold had the third been lost before the revocation, and each took the other's word for the account.

**Fix.** Only a primary with a lease knows that its accounts are current. Any other member confirms only an account that is on record as having the keys already, and so gains nothing
([KC1](KC1-revoked-administrator-kept-the-keys.md)). That covers `vouch` too, which would bring the account back to life. The status needs no confirmation, and a member's folder no account.

**Tests.** `Cluster.stale_members_keep_the_keys.*` and `Cluster.cut_off_member_keeps_the_keys.*`, which were expected failures, and `Cluster.keys.an_administrator_who_never*`.

**Cost.** While nobody serves, an administrator who has never run `join` or `replace` must give `vouch` a folder. So must all of them in a cluster that 0.3.0 or `cluster start` set up, since nobody is on record there.

**Wrong guess.** First, only a member that had caught up since its start gave out the keys. But one that was only cut off still counted, and the revoked URL could `vouch` first (NE1).
That rule also ended `replace` after a power cut that emptied one member, and was undone.

**Left.** A wrong `vouch` by somebody else loses a revocation like any other commit (KA8). A first member that has met no other believes its own disk, as a single server does.

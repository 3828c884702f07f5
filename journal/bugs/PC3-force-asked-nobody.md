# PC3: `force --anyway` asked nobody

**Found by** an independent test, by a model.

**How it showed.** A folder of 0.3.0 with a damaged `member` became a second database while its cluster served.

**Cause.** That release kept no spare list of members, and no list was taken to mean that nobody serves.

**Fix.** It then needs a URL of the same database that names several members, and asks them. A member that refuses the account counts as running.

**Test.** `Cluster.force_without_members.until_they_have_been_asked`, which fails on 0.4.0.

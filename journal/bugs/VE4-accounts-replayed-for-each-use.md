# Every use of the accounts replayed all their changes

**Found by** two independent tests by a model (VE4 and VH4).

**How it showed.** After 21,000 grants a failover took 5 to 7 s, and after 60,000 it took 37. After a few large changes to groups, a standby that fell behind never came back.

**Cause.** The store kept each record since its start, and applied them all for each caller. Each was an insertion into one sorted list of all grants. A member asked at every heartbeat while it was behind a witness, and the anchor 20 times a second.

**Fix.** The store keeps the newest accounts, and forgets the records that no snapshot or reader of the log needs. Grants are kept by account or group, and copies share them. So a change costs as much as its grantee has,
and a copy as much as there are names. That also mends the other replays, of a start, a restore and `strake user`. Giving each caller only the fields that it needs would have left those quadratic.

**Tests.** `StoredAccounts.AreNotReplayedForEachUse` and `ForgetTheRecordsThatNoSnapshotNeeds`. Both fail without the fix.

**Cost.** None in format or protocol. One grantee's changes still cost as much as it has grants.

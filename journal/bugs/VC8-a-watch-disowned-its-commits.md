# VC8, VF11: a watch that was behind called its own commits another's

**Found by** two independent tests by a model.

**How it showed.** News that came from the trail never had `own`, so a two-way mirror would have sent its own changes back.

**Cause.** The trail names accounts and labels, but not sessions.

**Fix.** A session remembers the numbers of its last million commits. A watch that needs an earlier one says `reread`. It needs the new library.

**Test.** `WatchesFromPositions.KnowTheirConnectionsOwnCommitsInTheTrail`. **Cost.** 8 bytes of the client's memory for each commit, and at most 8 MiB.

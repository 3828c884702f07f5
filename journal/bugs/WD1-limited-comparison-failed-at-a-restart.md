# A limited account's comparison no longer read on after a restart

**Found by** an independent test by a model, of the fix for [VG6](VG6-comparison-mixed-two-sets-of-rights.md). No release had it.

**How it showed.** With no change of rights, a comparison of two revisions got `SnapshotExpired` after one restart.

**Cause.** The server's refusal of a comparison of unknown rights came first, and the library did not yet send their digest.

**Fix.** `Joined` has the digest, and `JoinRevision` returns it. Both fields are additions of minor version 1.

**Test.** `ChangingRights.AComparisonReadsOnThroughARestartIfTheRightsAreTheSame` fails without it. **Cost.** None.

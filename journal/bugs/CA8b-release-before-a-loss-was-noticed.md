# CA8b: a release skipped a begun commit's check, if the loss had not been noticed

**Found by** an independent test of [CA8](CA8-release-after-a-commit-began.md)'s fix, by a model.

**How it showed.** Ana's link went silent, her session ended, and Bo edited the part. Her save sent its commit, and another thread released the claim.
The link came back, and the rerun overwrote Bo's edit with no error.

**Cause.** A claim that seemed held at its release counted as never lost, even for commits that had begun. But the client learns of a loss late.

**Fix.** It counts as never lost only with proof: the session that seemed to have it answers the release, or is the one that takes the commit.

**Tests.** `ClaimAgain.ARerunIsCheckedThoughTheReleaseCameBeforeTheLossWasNoticed` failed before. The test after it guards the opposite case.

**Not taken.** Checking every released claim. A rerun would get `ClaimLost` for an edit that rightly followed the release of a claim that was never lost.

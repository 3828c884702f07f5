# `restore --until COMMIT` kept an administrator and grants that came later

**Found by** an independent test by a model.

**How it showed.** After the last good commit, someone added an administrator and widened a subcontractor's rights. A restore to that commit kept both, named neither, and exited with 0.

**Cause.** The restore read on to the next commit, on purpose, and took the changes to the accounts between the two. The manual said that it has the accounts of its commit.

**Fix.** It stops at the commit. What follows is judged like any later change: revocations are kept, and additions are undone and listed. `--until TIME` still takes the changes up to that time.
If the commit is the backup's own, the backup may already have such changes, and cannot undo them. The restore then names them.

**Tests.** `RestoredAccounts.AreThoseOfTheCommitWithoutTheChangesBeforeTheNext` replaces a test that asserted the bug, and `HaveChangesMadeWhileTheServerWasStopped` changed with it.
`AreNamedIfTheBackupHasThemAndItsCommitDoesNot` is new. All three fail with the program of 0.5.0.

**Cost.** An account that was rightly added just after that commit must be added again.

# KA9: a restore had a commit that the cluster had aborted

**Found by** an independent test of a cluster's operations, by a model.

**How it showed.** A primary died with a commit that only it and the archive had. Its successor could not write the archive, and called the commit
aborted. A restore then had it, and said nothing.

**Cause.** The tail is written beside the standbys' logs, and only a successor that can write removes what they never got.

**Fix.** The end is written once they have answered, so commits past it are in doubt. A restore that includes any says so, and names the `--until` that
leaves them out. It cannot drop them itself: the end is not forced, so after a power cut confirmed commits lie past it too, and the files are the same.

**Test.** The cluster's `a_restore_says_that_it_has_a_commit_that_no_standby_got`.

# NH8: damage to `archive-state` left no mark

**Found by** an independent test of the fixes of histories, by a model.

**How it showed.** The archive was stuck on that file, and a restore exited with 0 without later commits.

**Cause.** No place that set the flag foresaw that failure.

**Fix.** [The mark](NH5-the-end-could-not-be-marked.md) does not depend on why the archive lacks a commit.

**Test.** `Machine.damaged_archive_state.*` failed as an expected failure.

**Cost.** None.

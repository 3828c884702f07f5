# NH6: a moved folder left no mark in its archive

**Found by** an independent test of the fixes of histories, by a model.

**How it showed.** A folder was copied, adopted as current, and served without its archive. A restore exited with 0 without those commits.

**Cause.** Only the folder that had written `archive-link` set the flag.

**Fix.** [The mark](NH5-the-end-could-not-be-marked.md) is written by any server of that history.

**Test.** `Machine.moved_without_its_archive.*` failed as an expected failure.

**Cost.** A copy that is adopted as current beside its original makes the original's restore exit with 23 while the copy is ahead.

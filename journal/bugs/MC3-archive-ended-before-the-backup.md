# A restore accepted an archive that ended before its backup

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A restore that named a moved archive's old place exited with 0, without 20 of 23 commits.

**Cause.** Reading began at the backup's commit, and only falling short of `.end` was checked.

**Fix.** The restore is made, says so, and exits with 23.

**Test.** `Machine.short_archives.one_that_ends_before_the_backup_is_named` fails at 34b6c220.

**Cost.** None. An old copy that does reach the backup cannot be told from the live one.

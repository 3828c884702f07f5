# OD6: an old disk was served against the mark

**Found by** an independent test of [NH5's fix](NH5-the-end-could-not-be-marked.md), by a model.

**How it showed.** A snapshot from before a run without the archive was served, and its start erased the warning of a lost revocation.

**Cause.** No start read the mark, and each set its revision.

**Fix.** A single server exits with 19 if the mark has a commit that it lacks. No part of the mark ever falls.

**Test.** `Machine.old_disk_and_the_mark.*` failed as expected failures.

**Cost.** After a `strake user` that failed, restores warn until the next change to the accounts.

**Left** (KA1). The marked revision may never have been made, so it bars no start. Members do not heed the mark, since a restore would then be advised that has even less.

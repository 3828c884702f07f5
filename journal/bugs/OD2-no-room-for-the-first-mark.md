# OD2: an archive that was full at the upgrade could not be marked

**Found by** an independent test of [NH5's fix](NH5-the-end-could-not-be-marked.md), by a model.

**How it showed.** A restore exited with 0 without any commit since the upgrade.

**Cause.** Unlike the flag before it, the mark needs a block when it is first written.

**Fix.** If that fails, the file is given a size of one byte, which needs none. A restore then exits with 23.

**Test.** `Machine.full_archive_at_an_upgrade.*` failed as an expected failure.

**Cost.** Until there is room, it does so even if no commit followed.

**Left** (KA6). A file system that is too full to make an empty file records nothing.

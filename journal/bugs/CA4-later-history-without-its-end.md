# CA4, a remnant: a restore did not name a later history that had lost its `.end` file

**Found by** an independent test of the fix for [CA4](CA4-restore-hid-a-later-history.md), by a model.

**How it showed.** A restored database was changed, backed up and stopped. Its archive was then copied without its `.end` file. A restore
of the first history's backup exited with 0, and said nothing of the later commits.

**Cause.** With no `.end` file, `ArchiveReader::last_commit` read only the newest file. A backup begins a file, so that one had no commit.

**Fix.** It goes back through the files until one has a commit. If those have been removed, and the newest file's header shows that
there were commits, the restore says that it cannot know.

**Test.** `LaterHistory.IsNamedWithoutItsEndWhenItsNewestFileHasNoCommit`, whose two cases both failed before.

# CA4, again: a new history of a folder of 0.1 missed files that it never had

**Found by** an independent test of the fix of CA4, by a model.

**How it showed.** A folder of 0.1 was adopted as a new history. Its server reported that the archive "no longer has its files", and archived nothing until a backup.

**Cause.** 0.1 recorded nothing of its archive, so a server assumes that such a folder has had files there. That is true only of the old history.

**Fix.** The adoption writes a blank `archive-state` for the new one.

**Test.** `OldArchive.TakesANewHistoryOfItsDatabase`, which failed before.

# E1: a server wrote into whichever folder had its path

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A restored folder was moved into place a moment before the server stopped. Commits were
acknowledged into its log, and both databases were ruined.

**Cause.** Only the lock used a descriptor. Every file was opened by its path.

**Fix.** `Directory` holds a folder open, and the store, the accounts and the archive reach their files through one.

**Tests.** `Folders.E1AServerKeepsToTheFolderThatItOpened` failed with the store's files opened by path. The script
that showed the bug holds.

**Why the simulator missed it.** Its disk has no paths.

**Cost.** A few more descriptors.

# E4: a short read passed for the end of a file

**Found by** independent tests of the system and of the operator's tools, by models.

**How it showed.** After one short read of the log, recovery served 8 of 20 commits. With a bad sector in the archive,
`verify` passed and `restore` stopped early.

**Cause.** Both readers took a read that came back short for the file's end.

**Fix.** Only a file's size says where it ends. A short read is tried again, and then reported with its place.
Recovery passes over an unreadable block only if no group can have been there (see E23).

**Tests.** `FileSystem.E4*`, `StoreLogEnd.E4AReadErrorIsNeverATornTail` and
`E4AnUnreadableGroupBeforeTheLastIsReportedAsSuch` failed with the fix taken out. The archive's side has
`FaultyArchive.E4ABadSectorIsNotTheEndAndCutsNothing`. Both scripts that showed the bug hold.

**Why the simulator missed it.** It stands in above the system calls. `tests/system` now stands in for those.

**What went wrong.** The new reader read a group's first block twice. If only the second read failed, its zeros
matched an empty group's records, and the log went on from a chain value of zero. The simulator met that once in 3,000
seeds. `StoreLogEnd.E4AReadErrorThatPassesLeavesNoTrace` failed before its fix.

**Cost.** None.

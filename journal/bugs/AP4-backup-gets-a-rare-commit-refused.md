# AP4: a backup on a tight disk still gets a rare commit refused

**Found by** an independent test of recent fixes, by a model.

**How it showed.** AJ8's case: a disk of 400 MB with 170 MB live, two editors and slow backups. Over 94 backups, 5 commits got
`StorageFull`. With no backups, none of 30,000 did.

**Cause.** No refusal was caught on a real server, so this is from reading. A commit was refused on the figures of any cleaner's
survey, though another might just then be pruning a backup's versions, or resizing the page file. That room counted in no
figure. Besides, a compaction that found no room, or did not get its turn, passed for one that had nothing left to do.

**Fix.** A commit is refused only on a survey that was made while no job was under way. Otherwise it waits for one. Only a
compaction that finds no slab worth moving ends the wait for a backup's room.

**Test.** `StoreFullDisk.AP4*` has a second cleaner survey while the first shrinks the page file, and failed without the fix.
Pruning makes no call to the disk, so the simulated one cannot stop a cleaner there.

**What failed.** A test that surveyed at every force of AJ8's workload, on a simulated disk, got no refusal before the fix either.

**Cost.** A refusal may come a step of the cleaner later.

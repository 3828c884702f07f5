# The archive's fence rested on a lock and on a cached name

**Found by** an independent test of what the code assumes of its surroundings, by a model. It used a mount that imitates NFS. Real NFS was not run, before or after the fix.

**How it showed.** A deposed primary's late write landed on its successor's records, and no restore got past it. With cached names it also removed its successor's tail.

**Cause.** A successor copied the open files only if it found `.end` locked, and NFS drops the locks of a machine that is cut off. And `.reign-N/../name` can be resolved from the client's cache after that folder has gone.

**Fix.** A successor copies the files unless its predecessor has renamed its folder to say that it has left. Each change of a name, and each open for writing, now puts a name *into* the primary's folder. A client cannot do that without its server.

**Test.** `ArchiveReigns.NorDoesOneThatHasLostItsLock`, `NorDoesOneWhoseMachineStillKnowsItsFolderByName` and `OnlyTheFilesOfOneThatHasLeftAreNotCopied`. All fail at 34b6c220.

**Cost.** After a primary's death, as before only after a freeze, the successor copies up to 272 MiB and needs that much room in the archive. Commits wait for it for at most 0.8 s, and then go on with "is behind" reported.

**Rejected.** Beginning a new file in place of the copy. The old one must still be mended from the tail, and its writer may append the same bytes again.

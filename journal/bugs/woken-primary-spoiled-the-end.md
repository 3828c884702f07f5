# A deposed primary that woke during a takeover made restores refuse the archive

**Found by** the simulator: `strake-sim --cluster --archive 8100119`.

**How it showed.** A primary stalled on the archive's disk as it began a file. Its successor was replacing the archive's files with copies, stalled too, and
then died. A restore said that the archive lacked commits that had never existed, until a third primary had run. Nothing was lost, but if the cluster had gone just then, the restore would have been refused.

**Cause.** After a founding or a failure, a successor replaced the tail and the newest files first, and `.end` last. A predecessor that woke in between wrote to
files that no longer had names, and then noted that in the `.end` that still had one.

**Fix.** `.end` is replaced first, as the usual takeover already did. It had been last so that its lock would tell the next successor of a writer. The successor's own folder has done that since fencing stopped relying on locks.

**Test.** `ArchiveReigns.OneThatWakesDuringATakeoverLeavesAnArchiveThatRestores` wakes the predecessor at each step of both kinds of takeover, and verifies the archive at every later step. It fails without the fix.
The earlier tests woke it only once the takeover was over.

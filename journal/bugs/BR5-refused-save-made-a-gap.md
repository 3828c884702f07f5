# BR5: a save that the pages' disk refused made a gap in a stuck archive

**Found by** an independent test of storage on full disks, by a model.

**How it showed.** `pages` had a disk of 120 MiB, and the log one of 2 GB, nearly empty. The archive was stuck. One save of 95 MiB got
`StorageFull`, and the server let go of the log that it kept. The archive then lacked 29 confirmed commits, and a restore failed.

**Cause.** One flag, `Space::scarce`, stood for a lack of room on any disk, and `LogTail` left the archive behind once it had been set for 300 ms.
The fix of BL3 kept it set for longer: it let a commit wait for the log's files even if they were on another disk.

**Fix.** A survey takes the log and the pages to be apart if their free space differs by more than a file of the log. The log's files then
do not count as room for pages, and the archive's log goes only if the log cannot grow, or if its disk has no room for a journal that lacks it.

**Tests.** `LogTail.BR5AFullDisk*` failed without the fix. `LogTail.BR5AStalled*` shows that the log still goes when its own disk is full.

**Cost.** None known.

**Limit.** Two disks whose free space is within 8 MiB of each other are taken for one, for as long as that lasts.

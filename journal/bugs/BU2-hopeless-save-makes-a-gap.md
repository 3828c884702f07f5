# BU2: a save that can never fit makes a gap in a stuck archive

**Found by** an independent test of the disks, by a model.

**How it showed.** The archive is stuck, and the server keeps about 30 MiB of log for it. The log has a disk of its own, with about 40 MiB free.
A save of 95 MiB, which would not fit even with that log gone, makes the server let go of it, and still gets `StorageFull`. The database loses
nothing, but the archive has a gap, which the server reports. No restore crosses it, so a new backup is needed. Commit 1af5ea3 does the same.

**Cause.** `LogTail::releasable` leaves the archive behind once the log has lacked room for 300 ms. It is told only that room is short, and not
by how much, so it never asks whether the log that it keeps would be enough. BR5 fixed the case in which only the pages' disk lacks room.

**Fix.** While the archive has yet to read a whole file of the log, `Space::check_with_log_gone` comes before every check that asks for room.
It weighs the commit against all that the log's disk could give: its files, the free space, and on a shared disk all of the page file that is
not a current image. A commit that would not fit is refused without setting `scarce`, which is what leaves the archive behind. If the
answer depends on how much the backlog will take once it is folded, the commit waits for that. This ends the limit that BR5 left on a shared disk.

**A second cause,** which the test of every size found. Once the log had been let go, a commit that then fitted could still be refused: the
retired files had left the log, and the last survey did not yet count them as free. It now waits for the next survey.

**Tests.** `Machine.hopeless_save.no_gap`, and `LogTail.OnlyACommitThatThenFitsCostsAStalledFollowerItsLog`, which tries 59 sizes on three
layouts of disks. The first could not have passed as it was written, since its archive's disk of 20 MiB had to take 31 MiB in the end. That disk now grows.

**Limit.** Erases that are not yet folded do not count as room, so a save straight after them may be refused once. The refusal has them folded.

## The same for an upload

**Found by** an independent test of that fix, by a model.

**How it showed.** A streamed `strake put` of 300 MiB, which could never fit, was refused, and yet left a gap.

**Cause.** An upload is a series of commits of 2 MB. Each would fit once the kept log was gone, and the server does not know how many will follow.

**Fix.** A commit that adds to an upload's record is provisional. While log is kept for the archive, it must fit beside that log, and leave the room that the log
keeps in hand, since maintenance would otherwise find the disk short by itself. It waits until the archive has kept log for a second, and is then refused.
So an upload that would have fitted in the kept log's place is refused too, until the archive is mended or room is made.

**Tests.** `Machine.hopeless_save.no_gap_for_an_upload*`. Before, both failed even sooner than at the gap: the commit after the refusal found the disk full.

**Limit.** The rule begins once a whole file of the log is kept, so it does not help an archive that sticks when the disk is already that nearly full.

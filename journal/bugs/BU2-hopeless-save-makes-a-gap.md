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

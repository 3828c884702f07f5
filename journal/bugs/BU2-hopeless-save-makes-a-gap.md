# BU2: a save that can never fit makes a gap in a stuck archive

**Found by** an independent test of the disks, by a model. **Open.**

**How it shows.** The archive is stuck, and the server keeps about 30 MiB of log for it. The log has a disk of its own, with about 40 MiB free.
A save of 95 MiB, which would not fit even with that log gone, makes the server let go of it, and still gets `StorageFull`. The database loses
nothing, but the archive has a gap, which the server reports. No restore crosses it, so a new backup is needed. Commit 1af5ea3 does the same.

**Cause.** `LogTail::releasable` leaves the archive behind once the log has lacked room for 300 ms. It is told only that room is short, and not
by how much, so it never asks whether the log that it keeps would be enough. BR5 fixed the case in which only the pages' disk lacks room.

**Why it is open.** No fix was tried. One would have to weigh what each waiting commit lacks against the log that is kept, and still let
go of it for a commit that would then fit.

**Test.** `tests/known/BU2_hopeless_save_makes_a_gap.py`.

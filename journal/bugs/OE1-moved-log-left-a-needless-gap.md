# OE1: moving `log` left a gap in an archive that was behind

**Found by** an independent test of storage, by a model.

**How it showed.** After `log` was moved under a running server, health reported a gap, though the copy had every commit that the archive lacked.

**Cause.** The server cannot see the copy, so its last checkpoint [needs no log](MC8-commits-went-into-a-removed-file.md). That also let go of the log that was kept for the archive.

**Fix.** After that checkpoint the server notes the replay point that an ordinary one would have had. `adopt` reads the log from there, and if it leads exactly to the checkpoint's, moves the root back.

**Tests.** `Machine.move_of_an_unarchived_log.*`. The first fails without the fix.

**Left.** The gap stays, and is reported, if the copy is short, or if the accounts changed in that stretch: a checkpoint has them exactly as they were at its replay point.

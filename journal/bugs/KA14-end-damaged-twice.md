# KA14: damage to a block of `.end` and its twin hid a commit

**Found by** a reading of the journal, by a model.

**How it showed.** With both damaged and a power cut, a restore exited with 0 without the last commit.

**Cause.** The reader took the older block, and ignored the tail beyond it.

**Fix.** If a block and its twin are unsound, and only the tail goes further, the restore exits with 23 and says how to reach the rest.

**Test.** `Machine.damaged_archive_end.*` failed as an expected failure.

**Cost.** None.

**Left.** A cluster does not force `.end` for each commit. If power fails, all three disks are lost and the tail's last frames rot, the bytes are those of a write that was torn. Nothing can tell the two apart, as in KA6.

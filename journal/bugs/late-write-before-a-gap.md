# A late write before a gap passed for damage

**Found by** seed 306011 of the simulator, with `--cluster --archive`, while the pace of groups was being changed.

**How it showed.** A restore said that a file of the archive was damaged, where it should have said that commits after it were missing.

**Cause.** A successor [leaves its predecessor's file](../156-stalls-stay-small.md) as it is, and the next header says how much of it counts. After a gap no header does.
A predecessor that woke then appended a block that the successor had already copied from the tail.

**Fix.** Before a gap, the successor replaces that file with a copy of what counts.

**Tests.** `ArchiveReigns.NorDoesOneWhoseSuccessorBeginsAfterAGap`.

**Cost.** One copy of a file, at a takeover that finds the archive too far behind to continue.

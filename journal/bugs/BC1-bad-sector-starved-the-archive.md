# BC1: a bad sector starved the archive during the backup that should cure it

**Found by** an independent test of the archive's fixes, by a model.

**How it showed.** With a sector that takes 2 s to fail, the archive took 4 MB/s while the backup ran, passed `archive-limit`, and
had a gap after that backup.

**Cause.** The fix of [AU3](AU3-bad-sector-before-the-backup.md) leaves the unreadable file to the survey, which remembered wrong bytes
but not a failed read. The next survey was timed from the start of the last, so a slow one was due again at once.

**Fix.** After a failed read, the survey repeats the error without reading, for 100 times as long as the read took. The second
between surveys counts from the end of one.

**What was rejected.** Remembering the error for good: one that passes would be reported until the next backup.

**Test.** `FaultyArchive.BC1*`, which failed before. It first required that two surveys ended within the rest, which a stalled machine could
fail once [BF4](BF4-read-error-outlasts-itself.md) had shortened that. It now requires that the retry comes no sooner than the rest, and holds
it while surveys and a commit go on.

**Cost.** A read error that has passed is reported for longer: 200 s for one that took 2 s.

# W15: the archive trusted commit numbers, retries and its own listing

**Found by** an earlier independent test, by a model.

**How it showed.** An older copy that committed past the archive's end was joined to it, and a restore gave a state
that never existed. A retried `fsync` was believed. `verify` and `restore` passed without the newest file. A failed
backup or a restart ended a gap's alarm.

**Cause.** The archive knew only commit numbers, nothing recorded its end, and alarms lived in memory.

**Fix.** Commits carry the epoch that made them, which the store remembers for good, so another copy is refused at
every start and by `restore`. The file `end` says how far the files were forced, and bytes past it are written
again. A gap's alarm is worked out each second from the files and the newest finished backup, which the database's
folder records.

**Tests.** `Archive.W15RefusesAnOlderCopyForGood`, `W15ThatHasLostItsEndNeitherVerifiesNorRestores`,
`FaultyArchive.W15WritesAgainWhatAFailedForceCovered`, `StuckArchive.LeavesAGapRatherThanFillTheDisk` and two tests
of `OldArchive` follow the first steps on the real programs, and failed with the earlier program.
`ArchiveFiles.W15TheNewestIsMissedToo` covers a missing file. The archive is outside the simulator, and no test
failed its disk, copied a database or moved a clock. `tests/operations/preload` now fails the real programs' calls.

**Cost.** Backups and archives are at format 3, and one request was added. The server lists the archive's folder
once a second.

**Limits and wrong turns.** A commit of format 1 has no epoch, so it is compared by checksum, and only while the log
holds it. A first version logged only gaps that the newest backup had to cross; a soak showed older backups' gaps
going unmentioned, so all are now logged and counted.

# KA15: a bare mount point was taken for the archive

**Found by** an independent test of the manual's own caveats, by a model.

**How it showed.** A restored database first started with its archive's disk not mounted. It archived onto its own disk, and was healthy after a
backup. When that disk died, confirmed commits were lost.

**Cause.** What a folder knew of its archive's place ended with its history. The same loss had two more ways in: `adopt --new-history` or `force`,
and any database whose scheduled backup ran while the disk was away, since a backup began the archive afresh.

**Fix.** The place outlasts the history, and `restore` records the one that it read. At a place that has had files, a server needs its history's
folder or, for a new history, any history's. Without it the archive is stuck whatever backups are taken, and a single server
[does not begin to serve](KA2-served-before-the-archive-was-read.md). To begin afresh an operator makes that folder, which no schedule does by
accident, and which needs no restart. The unit is ordered after the usual mounts of the archive, and does not require them.

**A second fix.** An independent test restored from a copy of the archive, and the usual place was not guarded (MF8). A backup now carries that place,
and the restore keeps it in `archive-before`. The first fix also kept a restored server waiting if the earlier histories were pruned before its
first start, which stopped an earlier tester's load. That file has the fingerprint of the folder that the restore read, and the same folder may be empty.

A restore that is given no archive had [a third fix](MF8-bare-mount-point-after-a-restore.md).

**Tests.** `Archive.KA15*`, `MF8*`, `IsNotMissedIf*` and `EmptiedArchive.KA15*`. The unit's order was not run under systemd.

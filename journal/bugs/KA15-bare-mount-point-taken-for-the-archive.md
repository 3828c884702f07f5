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

**What remains.** At a path that the folder has never read or written, an empty mount point is the same as a new archive.

**Tests.** `Archive.KA15*` and `EmptiedArchive.KA15*`. The unit's order was not run under systemd.

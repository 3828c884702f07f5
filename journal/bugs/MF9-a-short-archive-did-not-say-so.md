# MF4, MF9, MF10: a short archive did not say so

**Found by** an independent test of [KA6's fix](KA6-restore-hid-a-stall.md), by a model.

**How it showed.** `restore` exited with 0 without confirmed commits: after a failover while the archive's disk was full (MF4), after a run
without `--archive` (MF9), and while a slow disk was being outrun (MF10).

**Cause.** Only a writer whose write had failed set the flag in `.end`. It cleared it whenever it had written all that it had read.

**Fix.** A server that cannot open a writer, or is given no archive, sets the flag in place. A writer sets it whenever a commit that it lacks
has stopped waiting, and clears it only when none has.

[The mark](NH5-the-end-could-not-be-marked.md) has since replaced the flag.

**Tests.** `Cluster.full_archive.mf4_*`, `Machine.short_archives.mf9_*` and `ArchiveFiles.MF10*`.

**Cost.** Two more uncontended locks for each write of the archive. A start without the archive waits up to 0.8 s for the flag.

**Left** (KA6). A disk that hangs or takes no write records nothing, and a slow one only after the write that is under way. A start that names
another archive leaves the first unmarked.

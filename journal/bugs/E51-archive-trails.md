# E51: a healthy archive lacked confirmed commits

**Found by** a review of the manual's limits, by a model.

**How it showed.** The database's disk was destroyed under load, and 148 of 2,939 confirmed commits were not in the
archive.

**Cause.** The archive was written ten times a second, and nothing waited for it.

**Fix.** `ArchiveGate` holds each forced state back from the core until the archive has it. After 0.8 s it reports a
problem and only then lets go; under the same lock the problem ends once the archive is level.

**Tests.** `Archive.E51HasEveryCommitThatWasConfirmedWhileItWasHealthy` and
`FaultyArchive.E46ThatStallsIsReportedBeforeACommitGoesWithoutIt` failed with the earlier program. The first steps
were rerun five times, killing the server under eight writers: all 9,367 confirmed commits were restored.

**Cost.** With an archive, each commit waits for two more forces. One client's median commit took 1.0 and 1.6 ms
without and 3.2 and 11.9 ms with it, in two runs of 1,000 on a busy machine with both on one disk. At peak, an edit's median went from 1.2 to 7 ms ([the figures](../29-what-the-fixes-cost.md)). A commit too large to archive in 0.8 s raises a problem for a moment. With no archive nothing changes,
and there is no second copy.

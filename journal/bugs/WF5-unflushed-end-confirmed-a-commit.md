# WF5, WF6: a required archive let commits be confirmed that it lacked

**Found by** an independent test of [entry 270](../270-a-single-server-requires-its-archive.md), by a model. Neither was released as a default.

**How it showed.** The archive's flushes began to fail, and a save was acknowledged after 5 s. After a power cut, a restore lacked it and exited with 0 (WF5).
A commit in doubt that was larger than `archive-limit` had its log dropped, and was then confirmed across the gap (WF6).

**Cause.** So that a server with an unwritable archive could still give verdicts, the archiver counted whatever `.end` said as stored. That could be its own write, which it had failed to flush.
And the limit on kept log took no account of the archive being required.

**Fix.** Only what this run has flushed counts. The limit does not apply while the archive is required, since no new commits are admitted then.

**Tests.** `Machine.required_archive.an_end_that_could_not_be_flushed*` and `LogTail.KeepsLogPastItsLimit*`.

**Cost.** After a start with an archive that cannot be written, `outcome` waits even for old transactions, until the archive works or is skipped.

A full log disk had the same effect: see [WF6](WF6-a-full-log-disk-confirmed-an-unarchived-commit.md).

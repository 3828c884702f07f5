# E33: on a disk with few reads, checks starved writers

**Found by** the project's own run of `yard` on a capped disk (journal 28), and listed by a review, by a model.

**How it showed.** With 500 reads a second, all commits stopped for most of a minute.

**Cause.** Each of many reader threads queued up to 32 reads for a check. The four cleaners, and editors' misses,
waited behind them.

**Fix.** The disk reads of scans and old views go one request at a time, with a rest of three times its length,
while the backlog is within a sixteenth of its limit, or after another read has taken 40 ms.

**Tests.** `ViewPaces.E33*`, for the new class. On the real server, with reads held to 500 a second by a shim, four
scans cut an editor from 50 saves in five seconds to 5. With the fix it keeps more than half. The ten minutes of
`yard` on a capped disk were not run again.

**A wrong guess.** Giving way only to the cleaner changed nothing in that test: the editor's own reads were queueing.

**Cost.** Checks are slower while the disk is contended.

# E33: on a disk with few reads, checks starved writers

**Found by** the project's own run of `yard` on a capped disk (journal 28), and listed by a review, by a model.

**How it showed.** With 500 reads a second, all commits stopped for most of a minute.

**Cause.** Each of many reader threads queued up to 32 reads for a check. The four cleaners, and editors' misses,
waited behind them.

**Fix.** The disk reads of scans and old views go one request at a time, with a rest of three times its length,
while the backlog is within a sixteenth of its limit, or after another read has taken 40 ms.

**Tests.** `ViewPaces.E33*`, for the new class. On the real server, with reads held to 500 a second by a shim, four
scans cut an editor from 50 saves in five seconds to 5. With the fix it keeps more than half.

**The first case, again.** One run at `40e2654`, which has [H5](H5-checks-starve.md)'s changes, on an otherwise idle 32-core virtual machine:
`strake-bench run yard --warmup 25 --seconds 600`, with 20 million objects just loaded, `--memory 8GiB`, the server on 8 cores and the clients on 24.
The database was on ext4 on a loop device of 48 GiB with direct I/O. The server's `blkio` group was held to 500 reads and 500 writes a second, and
200 MB/s each way.

It committed 3,999 edits a second, and never fewer than 3,694 in one. Nothing failed and no answer was wrong. Edit p50 was 8.0 ms, p99 29 and the
longest 404. The cleaner's lag stayed under 87% of its limit, and old versions reached 11.5 GB. The checks read 12,000 objects a second of the 300,000 asked, and none restarted.

The first run was on an aged model, and this one was not. The old code was not run beside it, so this does not show that the set-up would have stalled it.

**A wrong guess.** Giving way only to the cleaner changed nothing in that test: the editor's own reads were queueing.

**Cost.** Checks are slower while the disk is contended.

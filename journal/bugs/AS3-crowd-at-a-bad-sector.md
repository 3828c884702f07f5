# AS3: readers of one slow bad sector blocked every other read, `outcome` and the status

**Found by** an independent test of the core, by a model. **Open in part.**

**How it showed.** One sector took 7 s to fail, and 64 clients read its page. Other reads and `outcome` took 27 s, and
`strake status` failed. It recurred whenever 32 were at it.

**Cause.** One pool of 32 threads served all three, and each reader tried the sector itself, three times.

**Fix.** Verdicts and the status have their own threads. Once an image has failed slowly both before and after a read
elsewhere that worked, one thread at a time tries it, and the others get `Corrupt` at once.

**Wrong guess.** The first version did so after one failure. A slow outage of the whole disk would then have given
`Corrupt` for a sound page, to all but one of those who retried together. `AS3ASlowOutage*` guards that.

**Tests.** `StoreSlowBadSector.AS3*` fails without the fix. `Machine.passing_read_errors.as3_*` has the verdict and the status.

**Cost.** 16 more threads, and a read of the file's first block after each slow failure.

## Before the second failure

32 readers of the page still took every thread. Now a fetch gives its thread back if four others are reading a page that it wants, and is run again when one of them ends.
It does so only if it wants every page that those four share, since any of them may be the slow one.

**Tests.** `Machine.passing_read_errors.as3_a_crowd*` fails without the fix, and `CrowdOfReads.*` has the rule. The test of the status now takes all 32 threads with 32 different pages.
The new test failed once in CI, and in 30 of 150 loaded runs: one fold had put the other page in the stuck sector too. Each page is now larger than a sector.

**Cost.** A mutex twice for each fetch that reads the disk, and a reply that is begun twice in a crowd. It was not timed alone.

## Scans and long views

They have threads of their own, which a crowd could still take. They now give way by the same rule, at their first read.
`Machine.crowd_at_a_bad_sector.other_scan` fails without that.

Both expected failures had been wrong. The fault takes the first place that is read, which was the names of files in one, and the saved object's own page in the other.
So no server could have passed them. Each now reads those pages first.

**Open** (`AS3_crowd_at_a_bad_sector`). Saves stop at the cleaner's limit if folding or compaction waits for the sector.
Letting folds pass a compaction that had taken 2 s did not help, since a fold met the sector itself. Taking a slow read for a failed one was rejected: a fold reads thousands of pages at once,
so a slow disk would have sound ones listed as damaged.

# A backup took the archive past a file that was not forced

**Found by** an independent test, by a model. It was never released.

**How it showed.** The archive's disk failed a few calls just as a backup began. The archive caught up and reported no problem. After a power cut it lacked
seven confirmed commits, and no earlier backup could be carried past them.

**Cause.** For a backup, the writer passes a newest file that the disk will not give ([BC3](BC3-bad-sectors-that-no-backup-got-past.md)). It took a failed write or force
for that too. This was harmless while `.end` covered only what the file had forced. Now the tail may have the only forced copy, and the next file takes the tail over.

**Fix.** A file that depends on the tail is passed only if its records cannot be read from either. Otherwise the archive stays stuck until the file can be forced.

**Test.** `Machine.unforced_archive_file` fails without the fix.

**Why the simulator missed it.** Not traced. It needs a second failure, in the retry, while a backup is announced.

**Cost.** No backup gets the archive past such a file if it can be read but never written. Move the archive then.

# VH3: a start waited for every file of the archive

**Found by** an independent test of an aged database, by a model.

**How it showed.** With 2,200 files since the last backup, on a disk of 1 ms a call, nothing was archived for 27 s after a restart or one failed write.

**Cause.** The archiver surveyed and flushed all those files on its own thread before it confirmed anything, so that health would be true from the start.

**Fix.** It looks at the newest 16 files, where any gap that it has just made must be, and leaves the rest to the surveyor's thread. A survey that is under way is cut short, and not waited for,
when the archiver fails, meets a gap or stops. Recording how far the files had been flushed was the other way, but says nothing of files that were put back while the server was down.

**Tests.** `Machine.many_archive_files.*`. The first fails on 0.5.0.

**What failed.** The first fix reported no problem until the survey came to an old gap, so a restart hid one for a while. `strake-sim 278000033 --archive` found that. The server now reports a problem until its first whole survey has ended.
`health_is_not_good_before_the_check_has_come_to_a_gap` fails without that.

**Cost.** With over 16 files since the backup, health is bad after a start for as long as the survey takes. In 0.5.0 nothing was archived for that time. The first start after a move of the archive still flushes every file.

# VH3: a start waited for every file of the archive

**Found by** an independent test of an aged database, by a model.

**How it showed.** With 2,200 files since the last backup, on a disk of 1 ms a call, nothing was archived for 27 s after a restart or one failed write.

**Cause.** The archiver surveyed and flushed all those files on its own thread before it confirmed anything, so that health would be true from the start.

**Fix.** It looks at the newest 16 files, where any gap that it has just made must be, and leaves the rest to the surveyor's thread. A survey that is under way is cut short, and not waited for,
when the archiver fails, meets a gap or stops. Recording how far the files had been flushed was the other way, but says nothing of files that were put back while the server was down.

**Tests.** `Machine.many_archive_files.*`. The first fails on 0.5.0.

**Cost.** A gap among older files is reported when the survey comes to it, and not before the first commit. The first start after a move of the archive still flushes every file.

**Left.** `strake-sim --archive 278000033`, at a1812c5c less later landings, confirms commits with no problem reported while a restore ends at an earlier gap. It was not traced. The cost above is the likely cause.
Keeping the last known gap in `archive-state`, and reporting it until a whole survey clears it, would end that for gaps which an earlier run knew of.

# C1: a power cut tore archived commits

**Found by** an independent test of backups and archives, by a model.

**How it showed.** A cut during an append destroyed five commits that the archive had forced long before, and whose
log was gone.

**Cause.** Records were appended unaligned, so each write rewrote a block of forced ones.

**Fix.** Each force ends with padding to a block, which is asserted. A file of format 1 is never added to.

**Tests.** `FaultyArchive.C1APowerCutTearsNothingThatWasForcedAndC3IsItsEnd` failed before the fix. The first case
waits for a file that ends within a block, so it was rerun with eight commits in place of that wait, and passes in
both modes.

**Cost.** Up to 4 KiB of the archive for each flush.

**Wrong turn.** The first version cut the last padding off at each start, and so wrote to a forced block after all.
The test now watches for that.

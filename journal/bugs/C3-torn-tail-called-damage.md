# C3: a torn write was called damage

**Found by** an independent test of backups and archives, by a model.

**How it showed.** After 3 of 16 power cuts, `restore` refused an archive that had every forced commit.

**Cause.** Only a short file counted as torn, since nothing said how far it had been forced.

**Fix.** `end` is forced after each append, before its commits are confirmed or their log is let go. Damage past it
is the archive's end; damage before it is an error.

**Tests.** `FaultyArchive.C1APowerCutTearsNothingThatWasForcedAndC3IsItsEnd` failed before the fix. The first case
was rerun: none of 16 was refused.

**Cost.** A second force for each append. Forcing `end` once a second was tried first, and cannot tell rot in the
last second from a tear.

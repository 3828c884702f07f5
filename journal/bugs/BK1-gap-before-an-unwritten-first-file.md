# BK1: a false gap before the upgrade's first archive file

**Found by** an independent test of the upgrade, by a model.

**How it showed.** A full disk or a power cut left the first file of 0.2.0 empty. `verify` and `restore` then said that the archive
lacked commit 3, which had never been made.

**Cause.** That file is named past its start, which only its header gives. The reader knew a file that was just being begun by the
`.end` file, which is blank until the first force.

**Fix.** While the `.end` file is blank, a last file with no header and no stamp of format 1 counts as not yet begun.

**Test.** `OldArchive.BK1*`, which failed before, as did the first script.

**Cost.** Until that first force, a last file of 0.1 that both follows a gap and has a ruined stamp is taken for such a file.

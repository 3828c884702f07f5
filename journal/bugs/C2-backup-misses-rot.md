# C2: a backup did not find rot in pages that the server had cached

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** With a byte of a live image changed under a running server, a backup passed and `problems` was
empty. The damage showed at the next restart, once the good copy was gone.

**Cause.** A backup's fetches were answered from memory, like any scan's.

**Fix.** For the state that a backup is reading, the server also reads the stored image of each page that it has in
memory. A damaged one is reported, and two seconds later is written anew from memory. The backup still finishes.

**Test.** `StoreBadImage.C2RotUnderACachedPageIsReportedAndWrittenOver`, for the new call. The first case was rerun
on the real programs, where it had failed, and passes.

**Cost.** A backup reads the whole page file. Of two backups that overlap, only the later checks the disk.

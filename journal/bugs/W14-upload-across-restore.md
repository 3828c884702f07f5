# W14: an upload that spanned a restore stored a corrupt object

**Found by** an earlier independent test, by a model.

**How it showed.** An upload was begun before a backup, continued, and published after the restore. The client read out
of bounds, and the commit replaced a good object with a corrupt one.

**Cause.** The upload trusted its record's id and size in another history.

**Fix.** It notes its record's history. Appending to it or publishing it in another gives `HistoryDiscarded`, as does a
record of the wrong size, and it discards nothing there. `Chunks::write` asserts that it leaves no gap. Claims and
transaction ids of a discarded history are covered by W2's and E11's fixes.

**Tests.** `UploadAcrossRestore.W14IsRefusedWithNothingWritten` runs the steps on the real programs, with 6 MiB for 60,
and fails without the fix.

**Cost.** None.

# E24: an old view's read of a popular page took tens of thousands of disk reads

**Found by** independent tests of long views and of storage, by models.

**How it showed.** With no fault, a view 20 s old read popular pages of a database larger than memory. The read took
over 7 s, and the session ended. Shared among workers, it took every reader thread, and so every editor's session.

**Cause.** The cleaner folded past a snapshot without storing its version. With memory short, each change since the
old image stayed in the log, and was read back by itself.

**Fix.** A fold first stores any snapshot's version that is more than eight changes from a stored one. Old views
also have reader threads of their own.

**Test.** `StoreKeptLog.E24AHotPageAtASnapshotTakesFewReads` counted up to 913 reads without the fix. All three
scripts that showed the bug hold. My first two versions of the test passed without the fix, since old redo goes to
the log only once other old redo has filled its memory.

**Cost.** At most one more image for every nine changes to a page, and only where a snapshot falls between them.
Sixteen more threads.

# An insert overtook a large commit that had found its key absent

**Found by** the simulator, in one of about 190,000 seeds of a single server. It was never released.

**How it showed.** An update found a key absent, and another bound that key in the commit just before its own.

**Cause.** The update had traded its leaf's header for the key. An inserter ignored such holders once they had begun to enter the log. But a commit of several parts gets its number only with the last.

**Fix.** The inserter waits until that holder has ended.

**Test.** Seed 6243923 fails without it, at 67967e9f. So does `K2AtFullSize.AnInsertDoesNotOvertakeALargeCommitThatFoundItsKeyAbsent` (KB1).
A first version of that passed without the fix: on a tiny store the large commit waited for room, with its locks.

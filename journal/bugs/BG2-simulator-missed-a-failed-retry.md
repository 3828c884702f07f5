# BG2: the simulator took a read and its retry, both failed, for a broken promise

**Found by** seeds 200100020 and 200064494, two of 100,000.

**How it showed.** A client was told that a page is unreadable, in a run with no spell of read errors.

**Cause.** The test was wrong, as in [V4](V4-two-failed-reads.md). Single failures had struck a page's read and its retry. The simulator
allowed that answer after two failed reads in a row, but [BB2](BB2-end-of-an-outage-passed-for-damage.md)'s fix puts a read elsewhere between them.

**Fix.** It allows it after two failed reads in a row of one place. Two of different places no longer excuse it.

**What was rejected.** A third try in the server. Any number can fail, and each adds to the time that a slow bad sector takes.

**Test.** Both seeds pass with this change alone.

**Cost.** None.

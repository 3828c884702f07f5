# U2: a small commit waited behind large ones

**Found by** an earlier independent test, by a model.

**How it showed.** After two commits of 52 MB, one of 8 bytes waited 40 forces.

**Cause.** Commits that the store could not take yet waited in one queue. A second large one waits for the
first, and everything waited behind it, or was refused after a second.

**Fix.** Commits of one part have their own queue. They pass, until a large one has had its turn for half a
second without finding room.

**Test.** `LargeCommits.U2ThatWaitArePassedByASmallOne` failed without the fix. The first steps, on the real
server, now pass. The seeds check answers, and not who waits.

**Cost.** A wide commit that waits is tried less often: once in 4 µs for each of its pages.

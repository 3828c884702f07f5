# An insert with an old hint locked its index's root

**Found by** `FullLeaf.ACrowdWaitsWhileOneOfThemSplitsIt`, when an unrelated change shifted the simulator's delays. It is in 0.3.0, and is of KE4's kind.

**How it showed.** Two of 360 updates that bound distinct keys were overruled, after they had held up every split for half a second.

**Cause.** An update's own copy of the branches led to a leaf that had since been split. It asked the server to descend from the first busy node, which was that leaf. With no better hint, it locked the branches.

**Fix.** It first fetches the branches anew, with no lock.

**Test.** `BusyEnd.AnInsertWithAnOldBranchLocksNoBranch`, which failed without the fix for rising keys.

**Cost.** None. KE4's other routes stay open.

**Tried for a split under a cached read.** `unlocked_reads` let an update read no unretained leaf without its header's lock. `Known.KE4*` passed. But an edit of the profile `keys`
then took 11.5 round trips, where `Counts.OfKeys` allows 4. That costs each such update more than the rare rerun does, so it was not kept.

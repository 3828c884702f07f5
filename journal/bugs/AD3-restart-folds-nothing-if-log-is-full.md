# AD3: a restart with less memory folded nothing if the log's disk was full

**Found by** a review of Y1's fix, by a model. That fix caused it.

**How it showed.** On the simulated disk, with ample room for pages, a start kept four times its memory in redo.

**Cause.** Recovery stopped folding as soon as any disk was short of room.

**Fix.** It stops only once a write of pages has found no room.

**Test.** `StoreFullDisk.AD3*` failed without the fix.

**What failed.** Folding for as long as most steps got anywhere. That took up to 308 operations in Y1's test, which allows 120.

**Cost.** None is known. A start with no room for pages still passes `--memory`, which is part of U4.

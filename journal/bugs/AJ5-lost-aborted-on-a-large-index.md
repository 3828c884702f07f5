# AJ5: `strake lost` aborted if an index had lost its root and its inner nodes

**Found by** an independent test of recent fixes, by a model.

**How it showed.** With 40,000 keys, the command died of a broken invariant, so the damage could not be erased.

**Cause.** Every leaf was hung under one branch, which passed the size of an object.

**Fix.** That of AJ1: branches are built by the code that splits them, and the root gains levels as it needs.

**Tests.** `LostNodes.AJ1AJ5*`. The first script failed before the fix, and holds.

**Cost.** None.

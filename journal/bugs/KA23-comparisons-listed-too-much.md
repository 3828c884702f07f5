# `changes` and `changed_keys` listed what did not differ

**Found by** a model's reading of the manual and [journal 80](../80-revisions-on-chains.md), which admitted both. They are in 0.3.0.

**How it showed.** `changes` listed a large object that had been changed and changed back. `changed_names` listed an index's name: a search of under a minute found one whose hash is the same in both trees.

**Cause.** The server compared a large object's stubs, which count changes. And it told a leaf's tree only by the hashes of its first four keys, or of as many as it had.

**Fix.** Stubs of one size have their chunks compared, up to the first difference. Chunks that were not written in between are not read. A leaf of under four keys counts only if the tree's branches lead to it, in that state.

**Tests.** `RevisionRules.ALargeObjectThatWasChangedBackIsLeftOut` and `RevisionRules.AnotherTreesKeyIsLeftOutThoughItsHashFits`, which failed without the fix.

**Cost.** Two reads of 64 KiB for each large object that has changed and kept its size. One that was rewritten with the same bytes is read whole, twice, within one reply.

# E40: a scan of one key locked thousands

**Found by** an independent test of the library, by a model.

**How it showed.** A split gave way to an open update. Long afterwards, a scan of one key lost to an insert 4,990 keys
away.

**Cause.** Only a later insert retried the split, and a scan locks whole leaves.

**Fix.** Before an update's scan locks a leaf, a view looks at it. If it has passed 12 KB or has a donor, it is split
and drained first. That still gives way to an open update that has locked the leaf's header, the scanning one included,
and the scan then locks the whole leaf.

**Tests.** Both `WideLeaf.E40...` tests failed before the fix. `library/wide_scan_lock.py` was rerun, and holds.

**Cost.** One more round trip for each leaf that an update scans, if it is not retained.

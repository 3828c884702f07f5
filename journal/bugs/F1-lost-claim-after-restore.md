# F1: after a restore, a save under a lost claim overwrote a large object

**Found by** an independent test of this release's fixes, by a model.

**How it showed.** A saved a claimed object of 5 KB, an earlier backup was restored, and B wrote the object. A's next
save overwrote that.

**Cause.** W2's fix took a large object's stub for its bytes. A restore takes the stub's revision back, so B's edit gave
the stub that A's had.

**Fix.** A stub's digest includes the history.

**Tests.** `ClaimAcrossRestore.F1...` failed before the fix. The script was rerun, and holds.

**Cost.** After a restore, every large object of a lost claim counts as changed.

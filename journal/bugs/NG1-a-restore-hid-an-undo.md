# NG1: after a restore, a draft replaced a colleague's undo

**Found by** an independent test of KE9's fix, by a model. That fix caused it.

**How it showed.** A claim on a large object was lost, and a colleague changed the object and changed it back. After a restore, a draft of the middle state was saved with no error.

**Cause.** Once the restored contents matched, the claim expected the new history's stub, and so forgot what had been read in the old one.

**Fix.** KE9's fix is undone. It had only spared a needless `ClaimLost`.

**Test.** `Machine.claim_across_a_restore.*`, which fails with KE9's fix.

**Cost.** KE9 is open again.

**Not built.** Dropping the contents' digest at the restore, if other bytes had been seen, would close this hole. But objects that were read in ranges, or last
written by the claim's own save, would still count as changed, which is what the guide says of them all.

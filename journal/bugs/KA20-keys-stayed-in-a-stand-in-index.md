# KA20: `lost --put-back` succeeded while named indexes stayed empty

**Found by** a reading of the journal, by a model.

**How it showed.** Two indexes of a restored database lost their links. Their keys stayed under `lost index N`, and `--put-back` exited with 0.

**Cause.** Each name had been given a new, empty tree, so the old root's note of its id was passed over.

**Fix.** The command says which stand-in has each index's keys, and exits with 12 until that is dropped. Joining the trees was not taken: nothing notes what users unbind
in the new one, so it could revive a key. Keys that a split leaves aside were already listed, with exit 12.

**Test.** `Machine.unlinked_indexes.*`, which failed before.

**Cost.** The operator binds those keys again.

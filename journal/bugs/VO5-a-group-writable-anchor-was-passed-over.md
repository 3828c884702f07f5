# An anchor in a group-writable folder was passed over

**Found by** an independent test by a model.

**How it showed.** After the `chmod` that Kubernetes does at each mount, a disk that had been rolled back was served, and no anchor was written again.

**Cause.** An anchor counted only in a folder that nobody but its owner could write, since a forged one could stop the server.

**Fix.** It counts if its folder belongs to the server's user or to root, whatever the mode. That still defeats a stranger who makes the folder first, as in `/var/tmp`. Only the owner can let others in, and the worst that they
can then cause is a refusal. Accepting the group alone would have left the same bug for `chmod -R 777`.

**Tests.** `Machine.rolled_back_volume.an_anchor_counts_after_its_owner_has_let_others_write`, which fails without the fix. `an_anchor_that_others_can_write_proves_nothing` asserted the bug.
Its successor, `an_anchor_in_another_users_folder_proves_nothing`, has the stranger own the folder.

# CC2: the first member's old folder served beside the cluster

**Found by** an independent test of 02f84ef, by a model. It was never released.

**How it showed.** It came back on its folder from before the others had joined, heard nobody for 2 s, and took commits that were then lost.

**Cause.** A set of one trusted its own disk.

**Fix.** A lone member serves only on an operator's word: F16 of [entry 33](../33-old-disks-and-the-register.md). [Entry 61](../61-the-grant-and-dissolving-modelled.md) has the grant that gives that word ahead.

**Tests.** `F16.ItsFolderFromWhenItWasAloneDoesNotServeBesideThePrimary`, and `tests/cluster/old_folders.py`.

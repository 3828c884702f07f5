# A revert failed when a large object was erased meanwhile

**Found by** the fixed seed 797, once a change to the pace of the log had moved its timing. The flaw was never released.

**How it showed.** A revert threw "object does not exist", where it should have run again.

**Cause.** A revert compares large objects in a view of the present, so that it locks none of their chunks. That view may be later than its update.
Another client had erased the object between the two, and the update had yet to learn that it had lost.

**Fix.** An object that the view lacks, or has with another size, counts as different. The update then writes it, and meets the conflict.

**Test.** `FixedSeeds.KeepEveryPromise` failed at that seed without the fix. It depends on timing, and no script forces the order yet.

**Cost.** None.

# LD9: a failed repair of old log stopped the primary

**Found by** a reading of the code, and shown by an independent test of a cluster's operations, both by models.

**How it showed.** A block of log that was kept only for a stopped standby could be neither read nor written. When the standby
started, the primary exited with 18.

**Cause.** The repair let the write's `DiskError` out of its job.

**Fix.** The block counts as not mended, so the standby gets a copy. The repair of receipts already did so.
So does the write of a repaired page, image or slab. It goes to blocks that nothing names, so the damage stays listed and is tried again.
A failed force still stops the server, as does a failed write of a fold (S4).

**Tests.** `RottedLog.LD9*` and `Machine.failed_repair.*`, which fail without the fixes. They cost nothing.

# LD9: a failed repair of old log stopped the primary

**Found by** a reading of the code, and shown by an independent test of a cluster's operations, both by models.

**How it showed.** A block of log that was kept only for a stopped standby could be neither read nor written. When the standby
started, the primary exited with 18.

**Cause.** The repair let the write's `DiskError` out of its job.

**Fix.** The block counts as not mended, so the standby gets a copy. The repair of receipts already did so.
A repaired page is written to new space, as any folded page is, so a failure there still stops the server (S4).

**Test.** `RottedLog.LD9*`. It costs nothing.

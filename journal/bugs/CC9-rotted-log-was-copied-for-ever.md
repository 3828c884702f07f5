# CC9: a rotted log was copied for ever

**Found by** an independent test of 02f84ef, by a model. It was never released.

**How it showed.** The primary's log rotted. A returning standby wiped its good store and copied the damage, 63 times in 70 s.

**Cause.** Log that could not be read passed for log that had been reused, and nobody checked a copy before it was sent.

**Fix.** A damaged log is mended in place from another member. A sender reads its journal and log before the first piece of a copy. See [entry 57](../57-a-store-that-follows.md).

**Tests.** `RottedLog`.

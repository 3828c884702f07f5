# CC13: a mended page was still called lost

**Found by** an independent test of 02f84ef, by a model. It was never released.

**How it showed.** Its reader got `Corrupt` before another member had mended it, and the status went on naming the page.

**Cause.** Mending began only once a read had failed, and took the other member's newest version.

**Fix.** The reader waits for the very version that it wants, and storing that clears the damage. See [entry 57](../57-a-store-that-follows.md). Receipts are mended in the same way.

**Tests.** `RottedPages`, and `P7.RottedReceiptsAreMendedFromAMemberWhoseFilesAreCutDifferently`.

# BD2: scattered edits of small objects wrote 10 times their redo

**Found by** an independent test of the fix of AR4, by a model. That fix caused it.

**How it showed.** Edits of 200-byte objects in 260 MB wrote 64 MB/s of pages for 6.3 MB/s of redo. On a disk of 50 MB/s commits were throttled.

**Cause.** That of BD1. A whole object counts in full as growth, so the limit on unfolded redo was 45 MiB instead of 521, and
each page was folded after a few changes.

**Fix and cost.** Those of BD1. The script writes 14 MB/s for 6.4.

**Test.** `StoreRoomyDisk.BD2*`.

# `strake ls` timed out after a crash

**Found by** an independent test by a model (VH5).

**How it showed.** After a kill with 262,144 patched pages, `ls` exited with 4.

**Cause.** One request covered 1,024 extents, and read each page whose redo was unfolded.

**Fix.** A reply ends with the extent in which it has read 1,024 pages. It already said where to go on, so older tools need no change.

**Test.** `BulkReplies.OneOfSizesReadsABoundedNumberOfPages`, which failed without the fix.

**Cost.** A round trip for each thousand such pages.

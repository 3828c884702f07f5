# A failed write of a mended page stopped the server, if compaction made it

**Found by** one failure of `Machine.failed_repair.the_write_of_a_page_that_reads_again` on a busy machine. Sixteen more runs passed, so we have no trace of that one.

**How it showed.** The test fails every write that has a damaged page's bytes, and then lets the page be read. The server exited with 18.

**Cause.** The page had no redo, so only a repair or compaction could write it. Compaction may first come to a slab when the store falls quiet, which is about 5 s after a start, and later on a busy machine.
If a damaged page has become readable by then, moving it repairs it. But that write did not count as a repair's ([LD9](LD9-failed-mend-stopped-the-primary.md)).

**Fix.** It counts as one. If it fails, the slab is set aside, and the page is tried again like any other.

**Test.** `StoreRepair.GoesOnIfCompactionFailsToWriteADamagedPageThatReadsAgain`, which fails without the fix.

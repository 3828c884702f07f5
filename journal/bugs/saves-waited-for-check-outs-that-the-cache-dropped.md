# Saves waited for good for check-outs that the cache would not keep

**Found by** seed 83006477 with `--archive`, one of the first with mirrors.

**How it showed.** The server started while its pages could not be read. Long after the disk had recovered, no commit reached the log.

**Cause.** Each commit had the page of check-outs read in the background, and then looked for it in the cache. With little memory it had gone by then, and the commit asked again, without end.

**Fix.** The read hands the page to the commit that asked for it.

**Test.** `CheckOutRules.SavesGoOnOnceTheyCanBeReadThoughTheCacheHasNoRoomForThem`.

**Cost.** None.

# Check-outs gave a limited account's good saves a false `Denied`

**Found by** two independent tests by a model (WA1, WB3).

**How it showed.** With a file and one of its parts both checked out, each save that also had a key, a large object or a total got "may not change file 0", or 1, or the totals.

**Cause.** The library learns a page's file by asking for serials there, and the server allowed that only with `write`.

**Fix.** For the library's own files, and for one that the account may read or add to, the server names the file and gives no serials. So libraries of 0.5.0 are mended too.

**Test.** `LimitedCalls.ASaveUnderOverlappingCheckOutsMayHaveChunksAndTotals` fails without it. **Cost.** None.

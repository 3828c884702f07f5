# BB4: with no cache, an update of 12,000 uploads locked every index

**Found by** an independent test of the fixes to uploads, by a model.

**How it showed.** It lost each commit to a client that bound keys in an unrelated index, and threw `Conflict`.

**Cause.** With no cache, taking each record off the list is a request for a lock. The server counted those requests, not
their pages, towards locking the file of trees. Any large update with as many lookups did the same.

**Fix.** Only the first lock on a page counts. An update that holds a quarter of the ranges allowed to a session still
locks the file, so that its lookups are not refused instead.

**Test.** `LargeUpdate.BB4*`, which failed before.

**Cost.** Such an update holds more locks on keys.

# E44: a long update's memory grew without bound

**Found by** two independent tests, of the library and of views, each by a model.

**How it showed.** Rewriting one object, with `release()` each time, held 592 MB. Scanning a file with
some large objects, in an update, held the whole file.

**Cause.** `release()` never let go of the update's own versions that it had lent out. And the scan read
each large object's stub again through the transaction, which kept its page.

**Fix.** `release()` frees them. The scan uses the stub on the page that it holds, unless its `Baseline`
says that the update has changed the object.

**Tests.** `UpdateMemory.E44*` count the heap's bytes. All three first scripts now hold: 0 MB for the
rewrites, and 19 MB for a scan of 401 MB.

**Cost.** None.

# BB1: an update that was overruled while it uploaded got a false error, and was not rerun

**Found by** an independent test of the fixes to uploads, by a model.

**How it showed.** With no fault: an update read a part, uploaded 5 MiB and wrote that, while someone else edited the part.
It got `NotFound` or `HistoryDiscarded` for the upload. `1af5ea3` has the first too.

**Cause.** An overruled update reads on in an earlier state, where the upload's record was missing or short.

**Fix.** After reading the record, it checks that it may still write. So it gets `Conflict`, and is rerun.

**Test.** `UploadFault.BB1*` fails without the fix.

**Cost.** None.

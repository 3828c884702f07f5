# R7: an update committed without a write that had thrown `Unavailable`

**Found by** an independent test of the clients, by a model.

**How it showed.** The server stalled past the timeout while `write(id, upload)` stored the upload's end. The function
caught the error, and the rest of its work was committed.

**Cause.** The transaction that failed was a hidden one. The user's only had the call undone. The hidden view of a
leaf's split could do the same to `bind`.

**Fix.** `Attempt::change`, through which every change goes, fails the transaction on any retryable error. The only
hidden transaction of a read tidies a leaf, and lets no error out.

**Test.** `UploadFault.R7...` fails without the fix. The first case was rerun, and holds.

**Cost.** None.

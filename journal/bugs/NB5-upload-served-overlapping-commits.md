# NB5: a small upload served two commits at once

**Found by** an independent test of the clients, by a model. It is in 0.3.0.

**How it showed.** Two threads committed transactions that had the same upload of 100 bytes, and both succeeded.

**Cause.** It was marked only after the answer. This was its third bug, after [MB5](MB5-a-small-upload-served-twice.md) and [MG4](MG4-upload-served-again-after-a-doubt.md).

**Fix.** A commit puts its id in the upload *before* it is sent. Any other use first settles that id, so one rule covers a commit that is under way and one that is in doubt.

**Test.** `UploadFault.NB5*`, which failed before.

**Cost.** The second use aborts a first commit that is not yet in the log.

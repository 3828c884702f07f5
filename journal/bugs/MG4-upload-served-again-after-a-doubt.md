# MG4: a small upload served two commits after `OutcomeUnknown`

**Found by** an independent test of this release's fixes, by a model. It is in 0.3.0.

**How it showed.** A commit took effect but lost its answer. The same upload then made a second object.

**Cause.** [MB5's fix](MB5-a-small-upload-served-twice.md) marked an upload only once its commit was known.

**Fix.** The upload keeps the id, and asks for its outcome at its next use.

**Test.** `UploadFault.MG4*`, which failed before.

**Cost.** One round trip in that case. If a restore has come between, the next use gets `HistoryDiscarded`, like a larger upload's.

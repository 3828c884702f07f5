# BT1: the fix of BP1 missed uploads of worker threads and inner updates

**Found by** an independent test of the fix of BP1, by a model, who also proposed the numbering.

**How it showed.** The update still raised `NotFound` if its upload was made on another thread or after an earlier reset, or was
published by an inner update.

**Cause.** The first fix tied an upload to the update that its thread was running in the present session. It also reran that update
whatever the function then threw.

**Fix.** A connection numbers its uploads, and notes the newest that it has found lost. An update that has failed is rerun if its
function throws `NotFound`, and that upload was made since the run began.

**Tests.** `UploadFault.BT1*` and `test_bt1_*`, which failed before, as did the first script.

**Cost.** If another thread loses an upload in the same break, a function's own `NotFound` gets one more run.

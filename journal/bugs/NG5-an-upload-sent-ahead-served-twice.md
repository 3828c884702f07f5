# NG5: an upload that was both carried and sent ahead served two commits

**Found by** an independent test of [NB5's fix](NB5-upload-served-overlapping-commits.md), by a model.

**How it showed.** One transaction carried a small upload. A second, with 128 MiB of others, sent it ahead. Both committed.

**Cause.** The first was guarded by the mark in the client, and the second only by the record on the server.

**Fix.** Once any transaction has carried an upload whole, all its commits use the mark.

**Test.** `Machine.upload_carried_and_sent_ahead.*`, which failed before.

**Cost.** None.

# BP1: an update whose own upload went with its session was not rerun

**Found by** an independent test of the clients, by a model. `1af5ea3` reran it.

**How it showed.** An update's function made an upload. The connection was reset between two appends, and a colleague's upload swept it
away. The update raised `NotFound` after one run.

**Cause.** An exception passes through unless the function has met its transaction's failure. The append ran in a transaction of its
own, in the new session, so it met only the loss of the upload.

**Fix.** An update that has failed is rerun if its function may have made the lost upload. [BT1](BT1-upload-of-a-worker-thread.md) says how that is known.

**What was rejected.** Telling whichever update is appending. It could not make an upload from outside again, and its rerun would get `Misuse`.

**Tests.** `UploadFault.BP1*`. The first failed before, as did the first script. The second guards the upload from outside.

**Cost.** See BT1.

# BP1: an update whose own upload went with its session was not rerun

**Found by** an independent test of the clients, by a model. `1af5ea3` reran it.

**How it showed.** An update's function made an upload. The connection was reset between two appends, and a colleague's upload swept it
away. The update raised `NotFound` after one run.

**Cause.** An exception passes through unless the function has met its transaction's failure. The append ran in a transaction of its
own, in the new session, so it met only the loss of the upload.

**Fix.** An upload tells the update that made it of its loss. If that update has failed, it is rerun.

**What was rejected.** Telling whichever update is appending. It could not make an upload from outside again, and its rerun would get `Misuse`.

**Tests.** `UploadFault.BP1*`. The first failed before, as did the first script. The second guards the upload from outside.

**Cost.** One allocation for an update that makes uploads.

**Limit.** An upload that is made in a view, or after its update's session has already ended, still gives `NotFound` if it is lost.

# M3: after root had served a folder, its owner could not

**Found by** an earlier independent test, by a model.

**How it showed.** The service no longer started: "Permission denied".

**Cause.** The store's new files were root's, with mode 0600.

**Fix.** `Directory` gives every file and folder that root makes to the owner of the folder that it is in.

**Tests.** `Folders.M3WhatRootMakesGoesToTheFoldersOwner` failed without the fix. It is skipped unless it runs as
root. The first case was rerun with a second user.

**Cost.** None.

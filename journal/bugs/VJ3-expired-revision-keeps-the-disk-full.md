# After a restart, an expired revision kept a full disk full

**Found by** an independent test by a model.

**How it showed.** An expiring revision filled the disk, and the server restarted or handed over. The revision outlived its time, and every save got `StorageFull`.

**Cause.** A server drops nothing until a client has committed, since on an old disk its own commit would do harm. No client could commit.

**Fix.** A commit or an allocation that was refused for lack of room counts too. With room, that client would have committed anyway.

**Test.** `ExpiringRevisions.ARestartedServerDropsOneOnceAFullDiskHasRefusedASave` fails without the fix.

**Cost.** None.

# AJ4: a commit that could never fit the log's disk ended a backup's snapshot at each try

**Found by** an independent test of recent fixes, by a model. The fix of AF5 caused it.

**How it showed.** The log had a disk of 128 MB, and a client kept trying a commit of 120 MB. A backup that takes 6 s
lost snapshot after snapshot, and failed.

**Cause.** The snapshot yielded to any refusal, if the commit's pages would fit without it. Here they fitted anyway.

**Fix.** It yields only if the pages' disk lacks what the commit needs for pages, log and journal together, and would
have it without the snapshot.

**What was rejected.** Comparing devices, since subvolumes and datasets differ in those and still share their room.

**Tests.** `StoreSnapshots.AJ4*`, which failed before. The first script failed before the fix, and holds.

**Cost.** None. If two separate disks are both that tight, a snapshot may still end in vain.

# LD5 and TR3: a full standby stayed out after its data was dropped

**Found by** independent tests of a cluster, by models.

**How it showed.** An import, or revisions, filled one standby's smaller disk. They were dropped, and the standby stayed out for good.

**Cause.** The drop lay behind log for which it had no room, and it asked for a copy only once the others had let that log go.

**Fix.** Members report the size of their data. A standby that is full, out of sync and lacks a durable record asks for a copy once
another member has an eighth less than its own pages.

A receiver also judged its room by the sender's live bytes, cleared its store, and then reserved the sender's whole page file. It now judges by that file.

A first form counted the standby's unfolded redo too. That is large just because it is full, so it gave up its store in the middle of the import.

A second missed a store that only ever says "later", and a database that had become empty.

**Tests.** `BestCopy.LD5*` and `Cluster.full_standby`.

**Cost.** Until the sender's file has shrunk enough, each try, ten seconds after the last, has the sender read its store.

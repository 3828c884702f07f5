# A primary whose disk of pages had died led on

**Found by** an independent test of the cluster, by a model.

**How it showed.** Every read of that disk failed. Most views and edits got `Unavailable`, though both standbys had the pages.

**Cause.** The watch on the disk looked only for a read that hangs. An error counted as an answer.

**Fix.** The watch uses the test by which a reader tells a dead disk from a bad sector. Six failures in a row, which take a second, are a trouble like a frozen disk: a primary hands over, and a standby is dropped.

**Test.** `DeadDisk.*` in `tests/rules/cluster`. Two fail without the fix, and the third shows that passing errors move nothing.

**Cost.** Read errors that last over a second now cost a failover.

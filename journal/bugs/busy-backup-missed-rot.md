# A backup with several requests under way did not find rot under cached pages

**Found by** an independent reading of the merged read path, by a model, before any release had it. It was [C2](C2-backup-misses-rot.md) again.

**How it showed.** In the simulator, a backup's view fetched a page whose stored image had rotted, and no damage was reported.

**Cause.** A view's fetch takes one of two ways, and only the one that skips the core said that it was a backup's. The core hears every
message of a session with more than four views and unanswered requests, and a scan alone has up to five. The test had sent one lone fetch.

**Fix.** The mailbox marks the fetch as it is posted, which both ways do.

**Test.** `Gathering.ABackupsScanChecksThemTooWhenItsSessionIsBusy`, which failed without the fix. It was not run on the real programs.

**Cost.** One lookup for each bulk fetch.

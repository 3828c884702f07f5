# WF4: `restore --until` a backup's own commit kept a later account

**Found by** an independent test by a model, of the fix for VF2.

**How it showed.** An administrator was added between a commit and a backup of it. A restore to that commit had the account, and said so only if the backup's trail had the entry.

**Cause.** A backup has the accounts of the moment when it is taken, and the server kept no earlier set.

**Fix.** The server keeps the accounts as they were at the newest commit, through checkpoints too, and a backup has both sets if they differ. The restore undoes what was added between them, keeps what was taken away, and lists both.

**Tests.** `RestoredAccounts.AreThoseOfTheBackupsOwnCommitThoughItHasLaterChanges` fails without it, and replaces the test of the warning. `StoredAccounts.OfTheNewestCommitAreKeptApartFromLaterChanges` covers checkpoints and power cuts.

**Cost.** The journal reserves room for the accounts twice.

**What stays.** An earlier release's backup does not have the information, and nor does one that is taken before the first commit after an upgrade or a restore, if a checkpoint came between. A restore to its commit now always says so.

# AN1: after an upgrade's first run had no archive, changes of accounts miss it silently

**Found by** an independent test of this release's fixes, by a model.

**How it showed.** 0.1 had served with an archive. The new server ran once without it. `strake user revoke` then gave no
warning, and a restore had the account.

**Cause.** A server with no archive removed `archive-link` unless `archive-state` existed, which an upgraded folder lacks.
Commands then warned only while the keys had the old format.

**Fix.** No server removes the link, and whatever rewrites the old keys first leaves one that names no archive, at which commands
warn. The restore also says that it cannot know, since such an archive has no `accounts` (AC4).

**Tests.** `OldArchive.AN1*` and `Machine.restored_accounts.first_run*`, which failed before. The first script holds.

**Cost.** 0.1 did not record whether it had an archive, so in an upgraded database that has none, commands warn until the operator
removes that file. The warning says so.

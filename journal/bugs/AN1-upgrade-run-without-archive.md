# AN1: after an upgrade's first run had no archive, changes of accounts miss it silently

**It is open.** It is the case that AC6's fix left, and no further fix was tried.

**Found by** an independent test of this release's fixes, by a model.

**How it showed.** 0.1 had served with an archive. The new server ran once without it. `strake user revoke` then gave no
warning, and a restore had the account.

**Cause.** A server with no archive removes `archive-link` unless `archive-state` exists, which an upgraded folder lacks.
Commands then warn only while the keys have the old format. They do not consult the file `upgraded` (AC9), which is also
in databases that never had an archive.

**Test.** `Known.AC4_restore_undoes_revocation.first_run_after_an_upgrade_has_no_archive`. It adds an account, since the
stored archive of format 1 has none to revoke.

# AC6: after one run without the archive, revocations missed it

**Found by** an independent test of backups and upgrades, by a model.

**How it showed.** `strake user revoke` gave no warning, and a restore had the account.

**Cause.** A server with no archive removed `archive-link`.

**Fix.** No server removes it. At first only a database with `archive-state` kept it, which left AN1.

**Test.** `Credentials.AC6*`. The first script holds.

**Cost.** To stop archiving for good, the operator removes that file.

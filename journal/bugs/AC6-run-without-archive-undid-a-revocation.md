# AC6: after one run without the archive, revocations missed it

**Found by** an independent test of backups and upgrades, by a model.

**How it showed.** `strake user revoke` gave no warning, and a restore had the account.

**Cause.** A server with no archive removed `archive-link`.

**Fix.** It keeps the link of a database that has had an archive.

**What cannot be had.** If the first run after an upgrade has no archive, nothing says that 0.1 had one (AF8), so commands
are silent until a run has it.

**Test.** `Credentials.AC6*`. The first script holds.

**Cost.** To stop archiving for good, the operator removes that file.

**Still open.** That case, which AN1 found again: `Known.AC4*`.

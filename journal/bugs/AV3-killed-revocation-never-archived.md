# AV3: a killed `user revoke` was never archived

**Found by** reading, by a model, and then shown on the real programs.

**How it showed.** With the server stopped, the command was killed after its change. Run again, it found no such account, and a
restore had the account.

**Cause.** Only a command that succeeded went on to the archive.

**Fix.** A command that fails archives the present accounts too, or warns.

**What was rejected.** Archiving first: a revocation would wait for an archive that hangs. So if the killed command is not run
again, its change reaches the archive at the next start.

**Test.** `Credentials.AV3*`, which failed before. That last case is open: `Known.AV6_restore_has_other_accounts.av3_*`.

**Cost.** None.

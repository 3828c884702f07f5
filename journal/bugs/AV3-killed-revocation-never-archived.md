# AV3: a killed `user revoke` was never archived

**Found by** reading, by a model, and then shown on the real programs.

**How it showed.** With the server stopped, the command was killed after its change. Run again, it found no such account, and a
restore had the account.

**Cause.** Only a command that succeeded went on to the archive.

**Fix.** A command that fails archives the present accounts too, or warns.

A restore before that was still silent. So a command now leaves a durable notice in the archive before its change, which goes once
the accounts have been archived. A restore that finds one says that it may lack a change.

**Why the restore cannot simply be right.** The change is two writes, on two disks, and a restore sees only the archive's. A kill just
before the database's write and one just after it leave the same archive, and different accounts. So one of the two restores is
wrong, in any order of writes. The killed command had confirmed nothing.

**What was rejected.** Archiving the change itself first: the archive would have accounts that the folder never had, which is how a
command knows an old copy. Waiting for the notice without limit: a revocation would wait for an archive that hangs.

**Tests.** `Credentials.AV3*`, which failed before. The difference itself stays: `Known.AV6_restore_has_other_accounts.av3_*`.

**Cost.** Three more forces for each command. If the archive hangs, the change takes effect 2 s later.

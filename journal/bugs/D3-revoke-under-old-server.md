# D3: a revocation did not reach a server of the earlier release

**Found by** an independent test of upgrades, by a model, before the release.

**How it showed.** With the new program installed and the old server still running, `user revoke` exited 0 and the
account went on working.

**Cause.** The fix of E15 wrote the accounts in a format that the old server cannot read.

**Fix.** They keep format 1 for as long as `keys.json` has it, which is until a new server starts.

**Tests.** `OldArchive.D3AccountsKeepTheirFormatUntilANewServerStarts` failed before the fix. The first case was
rerun and passes.

**Cost.** None. The earlier `strake backup` still works against a new server, but only the new `restore` makes a
usable database of its backup, and it ends no alarm. The changelog says to use the server's release.

# AC4: a copy of the archive that was cut short verified

**Found by** an independent test of backups and upgrades, by a model.

**How it showed.** `cp` was killed before it came to `end`. `verify` and `restore` exited with 0 at commit 374 of 1,001.

**Cause.** A folder with no `end` was taken for one of format 1.

**Fix.** If any file that is read has format 3, a missing `end` is damage. The error names the commit to give `--until`.

**What cannot be had.** Format 1 has no `end`, so a copy that has only such files cannot be told from a whole one.

**Tests.** `ArchiveFiles.AC4*` and `Archive.AC4*`. The first script holds.

**Cost.** Restoring an archive that has lost only `end` needs `--until`.

**What that left.** A copy that lacked only `accounts` still verified, and its restore undid a revocation. That, AN1 and AC8
were one mistake: a restore claimed to know the accounts whenever it saw nothing against it.

**One rule.** A restore gives accounts that a server recorded for that commit and that are also the archive's newest. Otherwise
it names the difference, or says that it cannot know. `AccountsTrail` holds the rule. A server now always writes `accounts`,
and `end` notes that it has, so `verify` misses the file.

**What cannot be had.** A copy with an older `accounts` is, byte for byte, a whole copy from before the change. Every restore
says that it cannot know of changes that never reached its archive. An earlier archive's `end` has no note, so
without `accounts` it verifies, and its restore says that it cannot know.

**What was rejected.** Refusing that restore: every archive of 0.1 would need an option. Always taking the newest accounts:
`--until` could then not undo a mistaken change.

**Tests of the rule.** `Credentials.AC4*` and `Machine.restored_accounts*`, which failed before. It costs two forces, once for each archive.

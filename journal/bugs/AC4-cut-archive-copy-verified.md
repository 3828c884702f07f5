# AC4: a copy of the archive that was cut short verified

**Found by** an independent test of backups and upgrades, by a model.

**How it showed.** `cp` was killed before it came to `end`. `verify` and `restore` exited with 0 at commit 374 of 1,001.

**Cause.** A folder with no `end` was taken for one of format 1.

**Fix.** If any file that is read has format 3, a missing `end` is damage. The error names the commit to give `--until`.

**What cannot be had.** Format 1 has no `end`, so a copy that has only such files cannot be told from a whole one.

**Tests.** `ArchiveFiles.AC4*` and `Archive.AC4*`. The first script holds.

**Cost.** Restoring an archive that has lost only `end` needs `--until`.

**Still open.** A copy that lacks only `accounts` still verifies, and its restore undoes a revocation: `Known.AC4*`.

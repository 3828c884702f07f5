# BQ3: an older `accounts.json` counted for commits from before it was put back

**Found by** an independent test of the fixes to backups and archives, by a model.

**How it showed.** The archive was stuck, and a copy from before a revocation was put back. A restore `--until` one of the commits
that the archive had lacked had the revoked account.

**Cause.** Nothing records when a file is put back, so the archiver logs it ahead of all the commits that it lacks. Past the backup, a
restore took whatever the log had.

**Fix.** A restore passes over logged accounts that are older than those it has: a lower revision, and an ancestor or an earlier time.
The copy counts from where a server has raised its revision (AC5). A restore that stops before that names what it leaves out.

**What was rejected.** Leaving the copy out of the log: the writer does not know which accounts it last logged, and later ones would stand in.

**Tests.** `BackdatedAccounts.BQ3*`, which failed before. The first script holds.

**Cost.** A commit that really was made under such a copy, before the archiver raised it, is restored with the accounts from before the
copy, and with that caution.

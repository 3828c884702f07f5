# BQ1: a restore undid a revocation that had a lower revision than its backup

**Found by** an independent test of the fixes to backups and archives, by a model.

**How it showed.** Accounts were added and a backup was taken while the archive was stuck. Then an older `accounts.json` was put back,
and an account was revoked. A restore to the end of the healthy archive had that account, in silence.

**Cause.** A stuck archiver read no accounts, so `archive-state` never learned the backup's revision, and the revocation got a lower
one. Until a commit had passed, a restore went by the revision alone.

**Fix.** The archiver reads the revision when it notes a backup. A server with no archive cannot, so a restore also takes logged accounts
of a lower revision if they are no ancestor of those that it has, and were changed later.

**What was rejected.** Always taking the log's accounts over the backup's: a stale copy of the archive would undo a revocation.

**Tests.** `Credentials.BQ1*`, one for each half, which failed before. The first script holds.

**Cost.** One read of `accounts.json` for each backup.

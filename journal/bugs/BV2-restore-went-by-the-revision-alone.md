# BV2: a restore dropped the archive's `accounts` for their lower revision

**Found by** an independent test of the fixes to backups and archives, by a model.

**How it showed.** Accounts were changed and a backup was taken in a run without `--archive`. An older `accounts.json` was put back, and later an
account was revoked while the server was stopped. A restore to the end of the healthy archive had that account, in silence.

**Cause.** No archiver saw the backup's revision, so the revocation got a lower one. BQ1's fix allowed for that in the archive's log, but
not in its `accounts`.

**Fix.** `accounts-newest.json` (AV6) had already ended the first case, but a full disk has no room for that file, and a database that has
never had an archive keeps none. A restore now also takes the archive's `accounts` if they are no ancestor of those that it has, and were
changed later. If they are no ancestor and neither sign makes them later, as after a step of the clock, it names the differences.

**Tests.** `ReusedRevisions.BV2*`. The two without `accounts-newest.json` failed before. `Credentials.BV2*` checks that a backup which is ahead
of its archive gets no caution. The first script holds.

**Cost.** Accounts record 32 ancestors. So a copy of the archive that is further behind the backup than that gets a needless caution.
If the clock was also set back meanwhile, a restore takes that copy's accounts, and names the differences.

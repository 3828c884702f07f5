# BQ5: `--until` just before a gap got all later accounts

**Found by** an independent test of the fixes to backups and archives, by a model.

**How it showed.** The restore had an administrator that was added two commits later, and said that no server had confirmed it.

**Cause.** Once it had the commit that it wanted, a restore took a gap or a failed read for the end of the log.

**Fix.** It cannot know which later changes came before the next commit. So it keeps revocations and new keys, as Z2 requires, undoes
additions, and names both with the true reason.

**Test.** `Credentials.BQ5*`, which failed before. The first script holds.

**Cost.** An account that was added just after that commit must be added again. A later revocation or `rekey` is still kept.

# BQ6: `verify` passed a damaged `accounts-until-COMMIT`

**Found by** an independent test of the fixes to backups and archives, by a model.

**How it showed.** With one bit flipped, `verify` said ok, and a restore `--until` then had a later account, with a caution.

**Cause.** The fix of AV6 added that file and `unarchived`, and `Folder::check_files` read neither.

**Fix.** It reads both. `unarchived` is never forced, so only a failed read of it counts.

**Test.** `Credentials.BQ6*`, which failed before. The first script holds.

**Cost.** None.

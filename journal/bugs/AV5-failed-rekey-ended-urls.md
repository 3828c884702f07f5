# AV5: a `rekey` that failed on a full disk ended URLs

**Found by** reading, by a model, and then shown on the real programs.

**How it showed.** `rekey` failed for lack of room, and URLs from before a restore no longer worked.

**Cause.** The accounts, which have room set aside, lost the hashes of earlier secrets before the keys found no room.

**Fix.** The new keys are written and forced first, and renamed after the accounts. A `rekey` that is killed between the
two renames must be run again.

**Test.** `Credentials.AV5*`, which failed before.

**Cost.** None.

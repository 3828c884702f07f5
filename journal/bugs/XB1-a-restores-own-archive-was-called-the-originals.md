# XB1: a restore's own archive was taken for the original's

**Found by** an independent test by a model, of the fix for [LA11](LA11-a-rehearsal-took-a-stopped-servers-place.md), which caused it. It was never released.

**How it showed.** A restore was served at a new address with a new archive, and used. Every later start exited with 22.

**Cause.** Any archive that the database already knew counted as the original's, though the first start had just set this one.

**Fix.** An archive that the present history has set is its own.

**Test.** `Machine.rehearsal_without_trial.but_an_archive_of_its_own_is_no_takeover` fails without it. **Cost.** None.

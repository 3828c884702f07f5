# MF14: a trial under 0.3.0 changed a later restore's accounts

**Found by** an independent test of [KA3's fix](KA3-two-live-histories-in-one-archive.md), by a model.

**How it showed.** A restore kept the revocations of a trial that 0.3.0 had let into the live archive, unless an upgraded server had started since.

**Cause.** Only that start recorded that the database had gone on without the trial.

**Fix.** With no record, a restore looks for itself. It leaves out, and names, the changes of a history whose source committed both past the restored commit and after all that history did.

**Test.** `Machine.earlier_rehearsal_changes_accounts`.

**What it cannot see.** This compares clocks, as 0.3.0 left nothing else. A trial after which the source made no commit looks like a real restore, and its revocations are kept.

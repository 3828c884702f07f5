# BQ4: one failed read of `archive-state` gave a lasting false gap

**Found by** an independent test of the archive's fixes, by a model.

**How it showed.** The files that the newest backup did not need were removed, and one read of `archive-state` failed at the next start.
Health said "has a gap", though that backup restored to the end. No data was at risk.

**Cause.** A reader passes a bad block of that file, but the other block had the value before the last, and so an older backup.

**Fix.** Each value is written and forced to one block, and then to the other.

**What was rejected.** Trying the read again, which would not help with a sector that stays bad.

**Test.** `Archive.BQ4*`, which failed before.

**Cost.** One more force for each backup, new file of the archive and change of accounts.

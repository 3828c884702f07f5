# C4: a printed time did not name its state

**Found by** an independent test of backups and archives, by a model.

**How it showed.** `--until` the time that a rehearsal had printed left the last commit out.

**Cause.** Times were printed to the millisecond and compared to the nanosecond.

**Fix.** They are printed in full, and the archive vouches for the very moment of its last commit.

**Tests.** `Until.C4APrintedTimeNamesTheStateThatItWasPrintedFor` failed before the fix. The first case was rerun
and passes.

**Cost.** Longer times. Commits that shared a flush share a time.

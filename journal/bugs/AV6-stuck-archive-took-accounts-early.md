# AV6: changes made while the archive was stuck showed in an earlier `--until`

**Found by** reading, by a model, and then shown on the real programs.

**How it showed.** An account was added two commits after the one restored, and the restore had it, in silence.

**Cause.** Accounts are not in the log. An archive that catches up writes the newest ahead of all the commits that it lacks.

**Fix.** Accounts carry the time of their change, and a restore names those that are later than the commit that it stopped
before (AC4).

**What is left.** It still keeps them. A command cannot know the commit, and versions between the first and the last are gone.
Leaving a change out by its time was rejected: a step of the clock could then undo a revocation that came before the commit.

**Test.** `Credentials.AV6*`, which failed before. What is left is open: `Known.AV6_restore_has_other_accounts`.

**Cost.** None.

# CA4, the restore's half: a second restore lacked a later history's commits, and said nothing

**Found by** an independent test of the release, by a model.

**How it showed.** A database was restored, served with the same archive, and changed. The same backup was restored again. That exited
with 0, said nothing, and lacked the change.

**Cause.** A restore starts a new history, to which no earlier backup can be carried. It looked at the archive's other histories only for
their accounts.

**Fix.** It names, on standard error, each history of the same database whose last commit is later than the backup, or that was restored from the backup's commit or a later one, unless all
its commits are those with which a restore filled it. If it cannot read one, it says that it cannot know.

**What was rejected.** Failing: a second restore to another `--until` is how a first that went too far is put right.

**Tests.** `LaterHistory.*`. The three that expect a name failed before, and the other two guard against false alarms.

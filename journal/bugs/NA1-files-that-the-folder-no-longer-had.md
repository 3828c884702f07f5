# NA1 and NA3: a server used files that its folder no longer led to

**Found by** an independent test of the core and the cluster, by a model.

**How it showed.** Volumes were mounted over a running member's folders. `dissolve` passed it, and the single server served the volumes' old data (NA1).
A page file was replaced by its copy, and checkpoints gave up the log of pages that went into the nameless file (NA3).

**Cause.** The store holds its folders and page file open, and only forces of the log asked whether a file still had a name ([MC8](MC8-commits-went-into-a-removed-file.md)).

**Fix.** A checkpoint fails unless the page file is the one that was opened. A member stops once a path leads elsewhere than the folder that it holds.
`dissolve` opens the stopped folder, and compares its last commit, before it retires the last standby.

**Tests.** `Cluster.hidden_files.*` and `Machine.last_commit.no_log_is_given_up*`.

**Cost.** One open for each checkpoint, and on a member fifteen a second. `dissolve` replays the log once more.

**What it cannot see,** as with MC8: a write between someone's copy of a file and its replacement. Until the replacement, that differs in nothing from a read by a backup tool.

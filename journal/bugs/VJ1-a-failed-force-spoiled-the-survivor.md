# A `force` that failed had already spoiled the survivor

**Found by** an independent test by a model.

**How it showed.** The last member's log was damaged before its last checkpoint. `force --anyway` exited with 12, but had given the folder a new history. A member that returned could no longer mend it, and five confirmed commits were lost.

**Cause.** The command ignored the error that showed that the store would not open, since a new history gets past some errors.

**Fix.** It first replays the checkpoint and the log in memory, as a member that may lose the log's end would. If that fails, it has changed nothing, and says that another member may mend the folder.
A folder that has lost its list of members takes the same steps, so its log is now cut too.

**Cost.** One more reading of the log, and only if that is damaged.

**Test.** `Cluster.rotten_log.that_force_cannot_get_past_leaves_the_folder_as_it_was`, which compares every file, and fails without the fix.

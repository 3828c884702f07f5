# LA3: exit code 4 after a commit

**Found by** an independent test of the client commands, by a model.

**How it showed.** `revert --in-parts` lost its server after one part, and exited with 4, which says that nothing was committed.

**Cause.** The last step's error was taken for the whole command's. Code 6 had the same flaw, since its id could be aborted. So had the three forms of `lost` that change the database.

**Fix.** These commands exit with a new code, 23, in place of 4 and 6: `revert` once a part has committed, and `lost` once it has connected. The other client commands make one commit.

**Tests.** `Machine.unfinished_commands.*`. Both got 4 before.

**Cost.** A script that repeats these commands after 4 must do so after 23 too.

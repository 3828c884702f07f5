# etcd's folder was not made again if its parent had gone too

**Found by** an independent test of [LD4's fix](LD4-etcds-folder-removed.md), by a model.

**How it showed.** With `$RUNTIME_DIRECTORY` removed whole, nobody served.

**Cause.** Only the folder within it was made again.

**Fix.** Both are.

**Test.** `Cluster.reach.so_is_the_folder_that_held_them`.

**Cost.** None.

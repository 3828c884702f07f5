# A restart skipped a copy's check

**Found by** an independent test of the cluster's fixes, by a model.

**How it showed.** A member was restarted while it checked a copy with a damaged page. `can_lose_one` came true, and the page stayed damaged.

**Cause.** Only memory knew that the check was due.

**Fix.** The empty file `unchecked-copy` lasts from when a member waits for a copy until it has checked that. A start that finds it checks again, as does any reopening of the store.

**Test.** `Cluster.restart_during_a_copys_check.*`, which fails without the fix.

**Cost.** Such a restart begins the check anew.

**Left.** The copy does not wait for that file, so a folder that takes no write still forgets.

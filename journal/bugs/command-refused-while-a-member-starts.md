# A member that had just started refused an administrator

**Found by** `Cluster.old_folders.three_go_on_after_a_power_cut_that_emptied_one`, which failed in three runs of eight. It was never released.

**How it showed.** `strake cluster replace --url`, straight after two members had said that they were ready, was told that the account might have been revoked.

**Cause.** A member takes commands before its store is open, and only the store has the accounts. The check on revoked administrators had just been added.

**Fix.** For its first 5 s, a member lets such a command wait for the store. During a longer recovery it is still refused, and works afterwards.

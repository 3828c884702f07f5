# The last words of `dissolve` and `force` misled

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** `dissolve` said that every URL still worked, but those from before the cluster name only the first member (OC6). `force` on a member that had missed a revocation brought the account back in silence (OC8).

**Cause.** The texts left those cases out.

**Fix.** `dissolve` names the address that a URL needs. `force` says to check the accounts, as `restore` and `adopt` do. Only the words change: the other addresses are other machines', and a forced folder cannot know what it missed.

**Tests.** `Cluster.urls_after_dissolve.*` and `Cluster.force_undoes_a_revocation.*`, which were expected failures.

**Cost.** None.

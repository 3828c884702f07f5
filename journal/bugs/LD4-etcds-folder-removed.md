# The cluster stopped for good once etcd's folder was removed

**Found by** an independent test of what the code assumes of its surroundings, by a model.

**How it showed.** The status was clean for 29 s. Then every etcd ended, and none could start again.

**Cause.** The folder was made only at the member's start.

**Fix.** A member looks at the folder twice a second, and ends a voter that has lost it. The next voter gets a new one.

**Test.** `Cluster.reach.etcds_folders_are_made_again_if_they_are_removed` fails at 34b6c220.

**Cost.** If all three go at once, commits pause while etcd is founded anew.

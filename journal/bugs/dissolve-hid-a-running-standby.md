# `cluster dissolve` did not say that a standby ran on

**Found by** an independent test, by a model, which dissolved a cluster while one standby was cut off.

**How it showed.** The command said that the cluster had stopped for good. The standby ran on, and its status advised
`strake cluster force`, which would have begun a second history beside the single server.

**Cause.** Dissolving needs only one standby's answer, and its message assumed both.

**Fix.** The message names the one that did not answer, and says to stop it.

**Test.** `Cluster.commands.dissolving_names_the_standby_that_it_could_not_stop` failed without the fix.

**Cost.** None.

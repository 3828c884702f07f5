# `cluster start` failed after `force` on the second server

**Found by** an independent test of the cluster, by a model.

**How it showed.** It exited with 4, as no member answered.

**Cause.** It tried to join the first server before it had started the second.

**Fix.** Those that have data start first.

**Test.** `Cluster.on_one_machine.the_others_join_whichever_server_was_forced`.

**Cost.** None.

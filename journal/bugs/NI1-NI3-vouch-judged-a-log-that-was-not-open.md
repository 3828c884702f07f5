# `vouch` judged a log that was not open yet

**Found by** an independent test of the cluster, by a model.

**How it showed.** A member that had lagged recovered before the one with every commit. It dropped a word that it had taken during recovery (NI1), or refused a new one and advised a restore (NI3).

**Cause.** A recovering member reports no log, so the lagging one passed for the best, and the archive had more.

**Fix.** While the open logs are behind the archive and another member recovers, the word waits, and the status names that member. A waiting word also outlasts a silence of the others. The founding still checks the archive.

**Tests.** `Cluster.early_vouch.*`, which were expected failures.

**Cost.** None.

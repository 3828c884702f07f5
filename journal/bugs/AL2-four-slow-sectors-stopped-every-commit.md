# AL2: four patches to slow sectors still stopped every commit

**Found by** an independent test of storage, by a model. AA7's fix was incomplete.

**How it showed.** Four patches each needed a sector that took 8 s to read. An editor who needed no read waited 5.5 s.

**Cause.** The reads ran on the four threads that also extend the log, fold and checkpoint.

**Fix.** Reads and trials for commits are a job of their own, `Store::read_for_commits`, on eight other threads.

**Tests.** `ColdPageAndReader.AL2*` fails if the cleaner's thread makes the reads. It uses simulated threads, so only
the first script covers the server's own. There the editor's slowest save now takes 0.01 s, and 0.2 s with 12 slow sectors.

**Cost.** Eight more threads. While all are in slow reads, other commits that need a read wait. The cleaner still
waits for a slow sector that it must read itself, to fold or to compact.

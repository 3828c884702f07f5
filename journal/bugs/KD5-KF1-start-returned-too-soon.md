# `cluster start` could return before a machine might be lost

**Found by** the manual's example in CI, and by a trial on five machines.

**How it showed.** The example killed the primary, and nobody took over in time. A standby was thought to have been dropped as slow.

**Cause.** That guess does not explain it: a standby that is kept out still seconds a takeover, and is taken back at once if it is the only one. On starved CPUs the survivors could
[depose each other](KD4-stalls-deposed-primaries.md). Also, a restart by `cluster start` returned after 5 s whatever the status said.

**Fix.** `cluster start` returns only with `can_lose_one`, or else fails with the problems. The example has no wait of its own.

**Test.** `Manual.cluster`. `Stalling.AStandbyThatIsKeptOutStillHelpsTheNextPrimary` guards what already held.

**Cost.** `cluster start` exits with 4 if a member stays out for 45 s, though the cluster serves.

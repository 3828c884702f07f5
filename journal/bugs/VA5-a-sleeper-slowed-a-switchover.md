# One sleeping client made a switchover take half a second

**Found by** an independent test by a model (VA5).

**How it showed.** With one idle client stopped, commits paused for 0.53 s, against 0.02.

**Cause.** The primary waited for every connection's goodbye, or else for a whole read lease.

**Fix.** It tells a client whose read lease has ended, and hangs up at once. Whether a connection ended with a lease is judged after its last message, so no renewal can slip past.

**Test.** `Cluster.sleeping_client.in_a_switchover`, which failed without the fix. The simulator's member has its own, stricter wait, so the seeds do not run this.

**Cost.** None. A client that fell asleep at work, within the last half second, is still waited for.

# A request that kept making way never reached the head of a queue

**Found by** an independent check of the work on contention against these files, by a model. It was never released.

**How it showed.** A rerun reserved two objects. Another client kept writing the first, and the second had a queue of a quarter of a second.
In simulated time the rerun took 15.4 s. It is of [AE5](AE5-rerun-starves-behind-large-commits.md)'s kind.

**Cause.** Each time that it gave the first object up, it also left the queue for the second. It does so 256 times before it loses, and only a loss doubles its patience.

**Fix.** After eight restarts, a request that gives up what it holds keeps its place, and takes that lock first.

**Test.** `Reservations.ThatKeepMakingWayStillReachTheHeadOfALongQueue`, which failed without the fix.

**Cost.** Such a request locks out of the program's order, so it may meet more deadlocks, which restarts also break. That was not timed.

**Not shown.** An update once took 31.6 s under faults. This could be why, but that run was not repeated.

# NB8: waiting requests could exhaust the memory

**Found by** an independent test of the clients, by a model. It is in 0.3.0.

**How it showed.** A writer sent raw requests of 1 MB that waited for a lock. The server reached 2 GiB under a bound of 512 MiB.

**Cause.** A session's weight left out the key of a descent, and a commit's terms on check-outs.

**Fix.** Both are weighed.

**Test.** `SharedPool.NB8*`, which failed before for each.

**Cost.** None.

# The tests of counts depended on the host's speed

**Found by** the gate on a busy machine. Under sanitizers, `tangle` was sent 8.4 and 10.4 KB where 7.8 was allowed, a view of `keys` took 3.0 round trips for 2.1,
and 200 binds took 5 for 4.

**Cause.** Counts were thought not to drift. But read leases, an update's freshness and the cache's sense of a busy page all go by the clock, so a slow
client really does ask more. Which of those added each excess was not traced.

**Fix.** `tests/counts` runs the same programs against the same bounds in the simulator, by linking its own `Database::connect`. It takes 2 s. Eight runs
gave the same figures, but for one byte in 9,537 of `keys`, whose names have a random prefix. Its bytes leave out heartbeats, and its models are loaded over one connection.

# Q6: more work that held up the core, or a client (partly open)

**Found by** reading, by a model, as leads beside [E28](E28-core-stalls.md).

## An index as a queue

**How it showed.** One update that took the first key 20,000 times took 4.5 s, and 80,000 times, 70 s.

**Cause.** Leaves that an update empties stay until it commits, and each new scan passed through them all.

**Fix.** An update remembers the ranges that it has locked and found empty, and its scans skip them. Adding a key cuts a
range, and a rollback forgets them all. The same updates take 0.3 s and 1.7 s.

**Tests.** `IndexAsQueue.Q6*` counts leaves, and failed without the fix. `Import.Q6*` checks scans against a model.

**Cost.** The first scan after a rollback passes through the empty leaves again.

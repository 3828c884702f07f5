# A relay of writers closed a cycle that nobody looked for

**Found by** fresh seeds: 5 of 200,000.

**Causes.**

- `begin_relay` makes queued writers bar readers, and woke only pure readers. A waiter that reads and writes gained an edge that nobody searched (seed 95037493). Overruling ended it within 0.9 s.
- A wait for an expected read could close a cycle, and `review_expecting` only gave up after 30 ms (95023762 and 95007630). That was by design, but the simulator's checker rejected it, and its halting the server looked like stalled clients.

**Fix.** A writer is woken as it joins a relay, and searches. A waiter for an expected read searches too, and gives way at once. The checker is unchanged.

**Tests.** `Locks.AWriterIsWokenWhenItJoinsARelay`, and the three seeds, which fail before the fix and pass after. A change of schedule could hide those, so the checker in every fresh seed is the lasting guard.

# A deadlock through a relay went unseen

**Found by** `BusyAreas.LetAWholeCrowdFinish`, when an unrelated change shifted the simulator's delays. The code is that of 0.3.0.

**How it showed.** 400 clients in one area all stood still for 0.9 s, until a holder was overruled. Two of three seeds had such a stall, and the test fails at two stalls.
[The checker of waits](KB7-cycles-and-sleepers-were-pauses.md), run during one, found a cycle that nobody would look for. Seeds have too few clients to make one.

**Cause,** from reading. A waiter looked for a deadlock only as it began to wait. But a relay that begins later makes queued readers wait for writers that had not been in their way.

**Fix.** A reader looks again whenever it is woken and must go on waiting. None of six seeds then stalled.

**Test.** That one, which failed without the fix. It rests on its seed: no script forces the order.

**Cost.** More searches where many readers queue. It was not timed.

# A reader that could pass its certifier was never woken

**Found by** a run of `roam`, minutes after [the rule](../68-a-backlog-waits-outside.md) that lets awaited readers pass came in. 500 seeds had missed it. It was never released.

**How it showed.** Half of the clients stood still at one area until they timed out, with the core idle.

**Cause.** A reader waited behind a relay of writers. When the first of them began to certify, and so to await that reader elsewhere, the reader could pass, but nothing woke it.
Everyone else followed a waiter in a queue, so nobody overruled it.

**Fix.** A certifier that must wait wakes the readers that queue where it writes.

**Test.** `BusyAreas.LetAWholeCrowdFinish`, whose workload timed out without the fix, and `Locks.AReaderBehindARelayIsWokenOnceTheCertifierAwaitsIt`.

**Not shown.** A temporary check then found no sleeping waiter and no unbroken cycle in thirteen such crowds. In 300 seeds it saw a free reader asleep 7 times, and a cycle some 400 times, between two calls of the core.
A certification that is paused between slices would look so, and [a checker](KB7-cycles-and-sleepers-were-pauses.md) has since confirmed that.

# N3: with a clock just under 1% fast, a cut-off client kept its claim for 11 s

**Found by** an independent test of the core, by a model. E27's fix caused it.

**Cause.** The client says when it last heard the server, on the server's clock. Its estimate of that clock could fall
by only 0.2% of the time that passed, where the promises allow for 1%. So the error grew with the session's age.

**Fix.** The estimate allows for one part in 90.

**Test.** `Heartbeats.N3NorWithAClockThatHasLongBeenFast` fails without the fix.

**Cost.** On a link whose replies queue for minutes on end, the estimate errs towards an earlier time sooner, by at most
that queue's delay.

# NB3, NB6, KB14: an interruption passed for a timeout

**Found by** an independent test of the clients, by a model. It is in 0.3.0.

**How it showed.** After Ctrl-C on one thread, another's long view was not rerun at a break (NB3). And a transaction whose wait was cancelled said that the server had not answered in time (NB6), which explains KB14.

**Cause.** One flag and one message stood for both ways to give up a wait.

**Fix.** Only a wait that ran out of time counts against reruns, and the message says which it was.

**Test.** `ShortTimeout.NB3*` and `NB6*`, which failed before.

**Cost.** None.

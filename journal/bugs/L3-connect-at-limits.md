# L3: `connect` at the limit of threads or descriptors

**Found by** an earlier independent test, by a model.

**How it showed.** The host aborted, got a foreign exception, or was told to check the server.

**Cause.** Starting a reactor, a lookup or a socket could throw, and nothing translated that.

**Fix.** `failure_of` names what the process lacks, and `connect` throws that as `Unavailable`. If a further reactor cannot
start, those that run are used.

**Test.** `Machine.connect_at_limits.*`, which are the row's steps, and failed without the fix.

**Cost.** None.

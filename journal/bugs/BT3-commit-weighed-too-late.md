# BT3: a commit was weighed too late to abort, so its session was ended

**Found by** an independent test of the fixes to the server's limits, by a model.

**How it showed.** At `--memory 1GiB`, about 310 open updates nearly filled the pool for locks. An editor committed 4,000 pages,
got `OutcomeUnknown`, and lost its session and its claim. A commit of 20,000 pages got `Unavailable`, as it should.

**Cause.** A session was weighed after its message was carried out. A commit of a few thousand pages had entered the log by
then, where nothing can abort it.

**Fix.** The session is also weighed when its commit has arrived, before that takes its locks.

**Test.** `SharedPool.BT3*` fails without the fix. The first script now holds.

**Cost.** One more sum for each commit. Its reads count at that moment, as those of a wider commit always did.

**What remains.** A commit that fitted can be in the log when a much smaller session needs room. If its session is then the
greediest, it ends. A mixed load at a full pool, with faults, still had 7 sessions ended in a minute.

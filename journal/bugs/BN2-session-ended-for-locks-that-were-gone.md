# BN2: a session was ended for the locks of a commit that had finished

**Found by** an independent test of the fixes to the server's limits, by a model.

**How it showed.** At `--memory 1GiB`, one connection committed 750,000 pages. Just after its acknowledgement, another committed
120,000. The first, now idle, lost its session and its claim. With 450,000 pages each, the second got `OutcomeUnknown`.

**Cause.** A session was weighed only after its own messages. When its commit ended, the pool counted the locks until its next
message, which could be a second later.

**Fix.** When the sums pass a limit, every session's weight is lowered to what it holds now, before anyone gives way. That also
covers transactions that were aborted, and requests that were answered.

**Test.** `SharedPool.BN2*` fails without the fix. The first script now holds.

**Cost.** One pass over the sessions, only when the pool seems to have run out.

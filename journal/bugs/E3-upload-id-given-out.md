# E3: the id of an upload's hidden commit reached the user

**Found by** an independent test of the Python package and the client commands, by a model.

**How it showed.** In a stall or at Ctrl-C, `put` and `update` named a transaction that `outcome` called committed,
although nothing had been saved.

**Cause.** `Staging::flush` let the `OutcomeUnknown` of its own batch escape.

**Fix.** A batch that is unanswered, loses or meets a claim gives `Unavailable`, which names no id or internal object.

**Tests.** `UploadFault.E3AnUnansweredBatchIsNotTheCallersCommit` fails without the fix. The three scripts were rerun,
and hold. The test's first form passed without the fix, probably because its batch never entered the log.

**Cost.** None.

**Why the simulator missed it.** Its worker met this error and excused it. It now complains of any id that is not its
own. With the fix taken out, one of seeds 0-799 does.

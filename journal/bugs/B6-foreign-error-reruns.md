# B6: another transaction's error reran one that had not failed

**Found by** an independent test of the clients, by a model.

**How it showed.** A `SnapshotExpired` from a view inside an update's function had that function run some 70 times.

**Cause.** The loop went by the exception's type.

**Fix.** An exception from the function leads to a rerun only if the attempt has failed or been overruled.

**Tests.** `OwnOutcome.B6AnotherTransactionsErrorPassesThroughWithNoRerun` failed before the fix. The script was rerun:
one run. Two older tests threw `Conflict` by hand to get a rerun, and now really lose: `Reruns.StopAtTheTimeout`, which
became `OwnOutcome.RerunsStopAtTheTimeout`, and `Deadlocks.DoNotCostARetryItsAge`.

**Cost.** A C++ function can no longer ask for a rerun by throwing `Conflict`. The manual never offered that.

# AT1: a close that came as a rerun began was ignored, and the cancelled edit was saved

**Found by** an independent test of the clients, by a model.

**How it showed.** With no fault: under contention, a signal handler closed the transaction that `update` had last given
out. In a fifth of 5,600 updates the function ran again and committed.

**Cause.** [AP1](AP1-update-closed-between-runs.md)'s fix kept a flag for each run, and read it once, before the next. Waits
run handlers every 50 ms, so after a shorter wait Python ran the handler on entering the function, just after that reading.
AP1's test waited for a second, and so passed.

**Fix.** All runs of an update share one flag, which is also read after each run. Pending handlers run before a rerun.

**Test.** `test_at1_a_close_that_comes_as_the_rerun_begins_saves_nothing` fails without the fix. The first script holds.

**Cost.** A function that closes an earlier run's transaction now cancels its update.

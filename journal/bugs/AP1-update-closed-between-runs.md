# AP1: an update that was closed between runs was rerun, and committed

**Found by** an independent test of AK1's fix, by a model.

**How it showed.** During an outage, a signal handler closed the transaction that `update` had last given out. When the
server came back, the function ran again and the cancelled edit was saved.

**Cause.** The package closes that transaction itself when the function returns, so a later `close()` left no mark.

**Fix.** It sets a flag, and the next run raises `Misuse` in place of calling the function.

**Test.** `test_ap1_nor_one_that_is_closed_between_runs` fails without the fix. The first script holds.

**Cost.** One small allocation for each run. The update still waits for the server, or for its timeout, before it raises.

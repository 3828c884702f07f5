# B2: a signal between two runs did not stop the next

**Found by** an independent test of the clients, by a model.

**How it showed.** Ctrl-C during the pause before a rerun came as late as the whole next run was long.

**Cause.** The package looked for an interruption only after it had called the function.

**Fix.** It looks before too, which covers every wait that comes before a run. **Cost.** None.

**Test.** `test_b2_a_signal_between_runs_starts_no_other`. The first script now holds.

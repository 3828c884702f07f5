# AY3: `strake lost` could not list losses while indexes were written

**Found by** an independent test of the operator's tools, by a model, as a lead.

**How it showed.** In the simulator, with an index damaged and the operator 100 ms away, `strake lost` without `--erase` ended with
`Conflict` (exit 7), and held a writer up for 0.9 s. With real processes on one machine, 3 million keys and nine writers, it held one up
as long, but did get through.

**Cause.** It finds the losses by mending them in an update that it does not commit. That update locked every page of every index,
and had written, so any writer overruled it.

**Fix.** It tries the same writes out in a view, which locks nothing.

**Test.** `W5Index.AY3*`, which failed before. The tests in `tests/rules/damage_test.cpp` that erase on a quiet database now also check
that the listing foresees the same losses.

**Cost.** The server keeps one more snapshot while the trial runs.

**What is left.** `--erase` must commit, so it still needs the writers of indexes to pause, as docs/failures.md says.

# E12: `update` of an async generator wrote nothing

**Found by** an independent test of the Python package, by a model.

**How it showed.** `db.update(f)` returned, and its id was committed, though `f` had never run.

**Cause.** The check for functions that run later knew generators and coroutines, but not the third kind.

**Fix.** It is refused like the others. **Cost.** None.

**Test.** `test_a_function_that_would_run_later_is_refused`, which failed on the release. The first script
now holds.

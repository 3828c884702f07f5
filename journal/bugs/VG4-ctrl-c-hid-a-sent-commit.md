# Ctrl-C hid that a commit had been sent

**Found by** an independent test by a model.

**How it showed.** Ctrl-C reached a Python script during `commit()`, and also ended its tunnel. The `KeyboardInterrupt` had no cause, which means that no commit was sent. It had committed.

**Cause.** The break ended the wait before the signal's handler had run. The handler then ran while the `OutcomeUnknown` was being built, and replaced it.

**Fix.** A call that ends in doubt runs the handlers that are due, as one that has committed does. What they raise gets the doubt as its cause.

**Test.** `test_a_signal_that_is_due_as_a_commit_ends_in_doubt_gives_its_id` in `tests/python/test_signals.py`, which failed 5 times of 5 without the fix.

# AY2: `held()` raised `Misuse` for a released claim

**Found by** a model that read the Python package.

**How it showed.** One thread's `held()` waited for the server, and another's for its turn. The claim was released, and the
second raised `Misuse`, where it should say `False`.

**Cause.** It looked whether the claim was closed only before it waited.

**Fix.** It looks again once it has the turn, as a watch does.

**Test.** `test_ay2_*` in `tests/python/test_signals.py`, which failed before.

**Cost.** None.

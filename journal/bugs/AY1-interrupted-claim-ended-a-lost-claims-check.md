# AY1: an interrupted `claim()` ended a lost claim's check

**Found by** a model that read the Python package.

**How it showed.** A claim was lost, and someone else changed its object. The script claimed again, and a signal's handler
raised. So it had no new claim and had merged nothing, yet its next save overwrote the other's edit, where `ClaimLost` was due.

**Cause.** The last step of a claim ends the check of lost claims on its objects. A call runs handlers only every 50 ms, so
most signals were handled after that step, when Python drops the result.

**Fix.** Before that step the client has its link look for an interruption. Python's takes the interpreter's lock, runs the
handlers and keeps the lock, so nothing waits between there and the return.

**Test.** `test_ay1_*` in `tests/python/test_signals.py`, which lost the edit before.

**Cost.** None.

**What was left** is [BF1](BF1-interrupt-late-in-a-large-claim.md).

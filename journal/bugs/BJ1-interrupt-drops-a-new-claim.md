# BJ1: Ctrl-C as `claim()` returned still ended a lost claim's check

**Found by** an independent test of the clients, by a model.

**How it showed.** Signals were aimed at the end of a Python claim of 190,000 objects. In 11 of 155 that raised, the next save
overwrote another's edit, with no `ClaimLost`.

**Cause.** Python runs handlers after a call has returned and before it stores the result. The new claim had replaced the lost one
by then, and was dropped. No look for signals within the call can end that, which [AY1](AY1-interrupted-claim-ended-a-lost-claims-check.md)
and [BF1](BF1-interrupt-late-in-a-large-claim.md) had both tried.

**Fix.** A `Claim` that is freed while an exception is being raised hands the check back to the lost one.

**What was rejected.** Handing it back whenever a claim ends unused. A script that claims again and drops the result would never get past `ClaimLost`.

**Test.** `test_bj1_*` in `tests/python/test_signals.py`, which lost the edit before.

**Cost.** None.

# NG3: a check-in that was unanswered twice counted as a loss

**Found by** an independent test of the fixes of check-outs, by a model. [ND2's fix](ND1-flaws-in-the-new-checks.md) caused it.

**How it showed.** The first `check_in` had committed. After a restart, a save threw `ClaimLost`.

**Cause.** The client kept only the last unanswered id, which had aborted.

**Fix.** It keeps them all, and settles each at the next save.

**Test.** `Machine.repeated_check_in.*`, which failed before.

**Cost.** A round trip for each, once.

# MD5: an interrupted inner commit seemed not to have been sent

**Found by** an independent test of this release's fixes, by a model.

**How it showed.** In Python, Ctrl-C came during a commit within an update's function. Outside that update the exception's cause was a `Misuse`, and the manual's test for
a sent commit is whether it is an `OutcomeUnknown`.

**Cause.** [KA18's fix](KA18-inner-commit-called-aborted.md) treated an interruption's cause like an escaping error.

**Fix.** The cause is an `OutcomeUnknown` whose id `outcome()` refuses. Its own cause has the inner id.

**Not taken.** Giving the inner id, as the tester's script expects. It says "committed" of an outer update that saved nothing, which is [R9](R9-inner-id-passed-for-outer.md).

**Test.** `test_r9_*` in `test_signals.py` asserted the `Misuse`. It now asserts the above, and failed before.

**Cost.** None.

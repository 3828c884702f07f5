# An overruled check-out committed with no locks

**Found by** a model's reading of the design, and reproduced by an independent test of the manual's caveats. It is in 0.3.0.

**How it showed.** `check_out` and `drop_file` of one file both succeeded.

**Cause.** An overruled update that has only read commits as a new, empty transaction. A flag that writes set stood for "has only read", and a check-out did not set it.

**Fix.** The commit itself decides: it begins afresh only if it asks nothing of the server. That includes `require_check_out`, since the check-out may be newer than the state that was read.

**Tests.** `CheckOutRules.AFileIsNeverBothCheckedOutAndDropped`, which tries the drop between each two messages, and `CheckOutRules.AnOverruledReaderCannotRequireOneThatBeganAfterItsState`. Both failed without the fix.

**Cost.** An overruled update that writes nothing, but requires a check-out, is now run again.

# An overruled check-out committed with no locks

**Found by** a model's reading of the design, and reproduced by an independent test of the manual's caveats. It is in 0.3.0.

**How it showed.** `check_out` and `drop_file` of one file both succeeded.

**Cause.** An overruled update that has only read commits as a new, empty transaction. A flag that writes set stood for "has only read", and a check-out did not set it.

**Fix.** The commit itself decides: it begins afresh only if it changes no object, file, check-out or revision.

A first version also refused one that only required a check-out. An independent test of the fix, by a model, showed that a long reader could then starve, against the promise that it reads on.
`require_check_out` is a condition at the commit, and no read of the update's state.

**Tests.** `CheckOutRules.AFileIsNeverBothCheckedOutAndDropped`, which tries the drop between each two messages, failed without the fix. `CheckOutRules.AnOverruledReaderThatRequiresOneCommitsIfItStands` guards the other side.

**Cost.** None.

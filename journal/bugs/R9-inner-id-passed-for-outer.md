# R9: `update` threw `OutcomeUnknown` with the id of an inner update

**Found by** an independent test of the clients, by a model, as a lead.

**How it showed.** An inner update's commit went unanswered, and its error left the outer function. `outcome` said
committed, though the outer work was not saved.

**Cause.** Any error of another transaction passed through unchanged.

**Fix.** The outer `update` throws an `OutcomeUnknown` with its own id, whose outcome is aborted. The message names the
inner id. In Python the same goes for the `__cause__` of an interruption. `Unavailable` would have been wrong, since it
says that nothing took effect.

**Test.** `OwnOutcome.R9...` and `LateSignals.test_r9...` fail without the fix.

**Cost.** A program that wants the inner id must catch the error inside the function, or read `__cause__`.

# A comparison in a revision's view neither read on nor was rerun

**Found by** two independent tests by a model, as VC5 and VB2. It is in 0.5.0.

**How it showed.** The server restarted as `changes()` began. `db.view` threw `Unavailable` at once. If the function caught that, its empty export was returned.

**Cause.** A comparison joins the other revision in a view of its own, and only later joins were repeated in a new session. Its error was passed to the user's view, which rejoined and so forgot it.
A view also forgot an interruption in that way.

**Fix.** The first join and later ones are now the same code. A failure that has been thrown, or that the library has set, ends the view for good: only the end of a session is outlasted.

**Tests.** `ReadingOn.AComparisonBeginsThroughARestart` and `ReadingOn.AFailureThatWasThrownOutlastsTheNextSession`. Both failed without the fix.

**Cost.** None.

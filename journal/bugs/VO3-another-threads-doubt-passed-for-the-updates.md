# Another thread's doubt passed for the update's own

**Found by** an independent test by a model.

**How it showed.** A .NET callback waited for a `Task` whose update ended in `OutcomeUnknownException`. The outer update threw that as its own, and its caller heard "committed" of an edit that was not saved.

**Cause.** The C interface knew a code's details only from the same thread's last failure, and passed on a code with none.

**Fix.** In C, an update whose callback returns `STRAKE_OUTCOME_UNKNOWN` gives `STRAKE_MISUSE`, whichever thread had the doubt. In .NET the exception itself decides, also inside an `AggregateException`, and the error names the inner id.

**Tests.** `CallbackTests.AnotherThreadsDoubtDoesNotPassForTheUpdates` in `tests/dotnet`, and `CCallbacks.DoNotPassOffAnotherThreadsDoubtAsTheUpdates`. Both fail without the fix.

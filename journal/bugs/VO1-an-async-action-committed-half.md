# An async action committed half of its transaction

**Found by** two independent tests by a model (VO1, VC2).

**How it showed.** An `async` lambda that reached `Update` as an `Action<Transaction>` committed the writes before its first `await`. A transfer left 70 and 0 of 100.

**Cause.** The binding looked only at the result's type, and an `async void` method has none.

**Fix.** While a callback runs, the thread's synchronization context is an `AsyncGuard`. An `async void` method tells its context before its first statement, and the guard throws there. So none of it runs, and no
continuation is left to end the process. An update also fails if its callback catches that. A `Task` that is returned as an `object`, and an iterator, are refused too. The first fix looked only at the callback's own method, so a lambda that returned an iterator passed (WD6). The result decides now.

| Option | Result |
|---|---|
| Look for `AsyncStateMachineAttribute` on the delegate | Reflection at each call, and it misses `tx => Edit(tx)` with an `async void Edit`. Views use it, but only once a method has started |
| Count the operations that are open when the callback returns | It misses a method that throws before its first `await`, and the refused method's second half ends the process |
| **Throw as the method starts** | One small object for each callback |

**Cost.** An update's callback may no longer raise an event that has an `async void` handler, or start a `BackgroundWorker`. It gets `ArgumentException`. A view's still may.

**No fix** is known for a callback that starts a `Task` and drops it, or returns a LINQ query that edits. Most queries that are returned are harmless. An `await` tells no context until its continuation is due, which may be after the commit.

**Tests.** `CallbackTests.AnAsyncActionIsRefusedBeforeItStarts`, `AnAsyncVoidMethodFailsTheUpdateThatCallsIt` and `AResultThatHasYetToRunIsRefused` in `tests/dotnet`. Each fails without the fix.

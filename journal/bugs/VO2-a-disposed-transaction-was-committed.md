# A transaction that its callback had disposed was committed

**Found by** an independent test by a model.

**How it showed.** A .NET method left `using (tx)` early, which aborts a transaction from `Begin`. Given to `Update`, its writes were committed.

**Cause.** Disposing a lent handle only forgot it, and the callback then reported success.

**Fix.** The callback reports success only if it is the first to close the handle. Otherwise an update throws `MisuseException`, as in Python.

**Test.** `CallbackTests.AnUpdateWhoseCallbackDisposesItSavesNothing` in `tests/dotnet`, which fails without the fix.

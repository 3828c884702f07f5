# E9: `update` dropped its function's exception and committed the cancelled edit

**Found by** an independent test of the Python package, by a model.

**How it showed.** The function raised its own exception after another client had overruled the attempt. It was rerun,
and committed.

**Cause.** Any failure of the attempt replaced the function's exception, even one that the function had never met.

**Fix.** It does so only if a call has already thrown that failure.

**Tests.** `OwnOutcome.E9TheFunctionsExceptionPassesAFailureThatItNeverSaw` failed before the fix. The Python script was
rerun, and holds.

**Cost.** None.

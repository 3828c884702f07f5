# AE1: a signal handler that closed a transaction did not end its wait

**Found by** a model's reading of the code, and then shown by its test.

**How it showed.** In Python, a read waited for a frozen server, and a handler closed its view or connection. The read
waited on until the session ended, and raised `Unavailable`.

**Cause.** `close()` cannot wait for a call beneath it, so it only left the closing to that call.

**Fix.** That call gives up as the handler returns, and raises `Misuse`. A commit finishes instead, since `Misuse` would
say that nothing was saved.

**Tests.** `Closing.test_ae1_*`. `test_r4...` expected the closed transaction's read to return, and now expects `Misuse`.

**Cost.** None. It left out `view(f)` and `update(f)`, and caused AK1.

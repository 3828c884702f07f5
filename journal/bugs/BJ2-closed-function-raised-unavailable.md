# BJ2: a function whose connection was closed during a stall raised `Unavailable`

**Found by** an independent test of the Python package, by a model.

**How it showed.** With the server stopped, another thread called `db.close()`. The waiting `view` or `update` raised
`Unavailable`, which says to run it again, where the manual promises `Misuse`.

**Cause.** `close()` lets the read finish, and the read timed out. That error left the function, and was passed on as
if it were the script's own.

**Fix.** Once the connection or the transaction has been closed, `Conflict`, `Unavailable` and `SnapshotExpired` from the
function give way to `Misuse`, as they did if the function caught them. Other exceptions pass through.

**Test.** `test_bj2_a_function_that_fails_with_its_server_and_is_closed_raises_misuse`, which failed without the fix. The
first script now holds.

**Cost.** None. `close()` still waits for the read.

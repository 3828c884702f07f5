# AK1: an update that a signal handler had closed was rerun, and committed

**Found by** an independent test of this release's fixes, by a model. AE1's fix caused it.

**How it showed.** In Python, a read within `db.update(f)` waited, and a handler closed the transaction. The read raised
`Misuse`, but `f` was run again, and the cancelled edit committed. `view(f)` was rerun too.

**Cause.** Ending the wait fails the attempt as a timeout does, and the library reruns a function that has met such a
failure, whatever it raises. The same befell an update that was closed after a real conflict or break.

**Fix.** Once the function has returned or raised, a close ends the whole call: any close of an update or of the
connection, and one of a view that was waiting. A view's function that closes it on the way out is still rerun.
Closing the connection also ends the waits between runs, as for a session. A commit still finishes.

**Tests.** `Closing.test_ak1_*`. Three failed before the fix, and the fourth guards the commit. The script was rerun,
and holds.

**Cost.** An update's function that catches `Conflict`, closes its transaction and raises again is no longer rerun.
That cannot be told from a cancelled edit.

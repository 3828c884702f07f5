# R8: an interrupted `append` could be repeated, and doubled its bytes

**Found by** an independent test of the clients, by a model, as a lead.

**How it showed.** In Python, a handler raised as `Upload.append` ended. The bytes had been added, and the upload took
them again.

**Cause.** Only an append that gave up within a wait broke its upload.

**Fix.** `append` runs the handlers that are due, and closes the upload if it is to raise what one did. As with any
Python call, a signal can still come between its return and the next statement.

**Test.** `LateSignals.test_r8...` fails without the fix.

**Cost.** An interrupted upload must be started again, even if it was whole.

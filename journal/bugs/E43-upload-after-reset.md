# E43: a client's own lost session got in its way

**Found by** an independent test of the Python package and the client commands, by a model. The discarded sibling was
shown by a model's independent test of what other tests had only suspected.

**How it showed.** After a reset that only the client saw, its old claim refused its upload or save. `put` exited 8 or
3. Ten uploads paid the timeout eleven times. A sweep discarded a live upload of its own connection.

**Cause.** The server could not tell that two sessions were one client's. Each upload's destructor waited for the
server. A sweep knew its own uploads by their session.

**Fix.** A client that claims names itself by a random secret in each session (`Identify`), which ends its earlier one.
Destructors do not wait for a server that has already made the caller give up. The connection lists its open uploads.
Another client may still sweep an upload whose session has ended: the library says `NotFound`, as documented, and `put`
exits 4.

**Tests.** `LostClaim.E43DoesNotStopItsOwnHolder` and the three `UploadFault.E43...` tests failed before the fix. The
four scripts were rerun, and hold.

**Cost.** A new request, and so protocol 4. An upload that is dropped while the server is silent waits for the next
sweep.

# OL4: a state that expired under a descent stopped the server

**Found by** seed 94101747, at e61af0fd.

**How it showed.** "The server gave up", with the text of `SnapshotExpired`.

**Cause.** A worker looks for an update's leaf outside the core. If it is held up while commits pass the limit on old versions, its state expires. Nothing caught that.

**Fix.** The leaf is only a guess, so the fetch then goes on as it came. The other readers outside the core turn the error into a reply.

**Test.** `H16.OL4*` fails without the fix.

**Cost.** None.

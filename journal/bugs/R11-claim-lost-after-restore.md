# R11: the guide did not say that a restore makes large objects count as changed

**Found by** an independent test of the clients, by a model, as a lead.

**How it showed.** From reading: after a restore, a save under a lost claim throws `ClaimLost` for a large object that
nobody changed.

**Cause.** The check compares the object's stub, which stands for its chunks only within one history. That is
deliberate.

**Fix.** The behaviour stays, since it is the safe side: to know better, `claim` would have to read up to 4 GiB for each
object. The guide now says so.

**Test.** None was added.

**Cost.** After a restore, the holder merges an object that may not need it.

# NB4: a refused `bind_many` made its update a writer

**Found by** an independent test of the clients, by a model. It is in 0.3.0.

**How it showed.** It threw `AlreadyExists` at its second key. When the update was overruled, it got `Conflict` and did not read on.

**Cause.** Undoing the first key left the flag that it had set.

**Fix.** Undoing all drafted keys clears the flag, unless the update has written an object.

**Test.** `Absences.NB4*`, which failed before.

**Cost.** None. An update that wrote an object and rolled back is still a writer, since it keeps its locks.

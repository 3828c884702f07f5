# E60: two conflicts that nothing called for

**Found by** a model's reading, and shown by an independent test of leads, by a model.

**How it showed.** An overruled update that had only called `read_for_update` could not read on. A `create_at`
conflicted with an aborted one of the same id. From reading: an overruled reader whose commit crossed the news
got `Conflict`.

**Cause.** The server took an X lock for a write, and kept an adoption in force after its transaction had
aborted.

**Fix.** Only a disclosed write makes a writer. An aborted adoption is passed over. The client sends such a
commit again.

**Test.** `Patience.E60*` failed without the fix. `S7.E60AnAdoptionThatWasAbortedIsInNobodysWay` has the
second case. Both scripts hold.

**Cost.** None.

# R1: an inner `create_at` of a reserved id defeated the update that enclosed it

**Found by** an independent test of the clients, by a model.

**How it showed.** An update reserved an id, a function's own update made the object with `create_at`, and the outer
one then wrote it. The outer one got `Conflict` at every run, and the inner one committed 55 times in 3 s.

**Cause.** The client fails an update that has written an id which it took and another has adopted, since that write
would replace the other's object unseen. It counted reserved ids, and ids whose creation had been rolled back. A write
to one of those is a write to an existing object, under its lock.

**Fix.** Only ids of objects that the update itself makes are counted.

**What failed.** The first idea was to excuse any write that saw a committed object. A `create` on a page that the
update has read would then have replaced another's object.

**Test.** `Nested.R1MayWriteWhatAnInnerUpdateMadeUnderAnIdThatItDidNotUse` fails without the fix. The first case was
rerun, and holds.

**Cost.** None.

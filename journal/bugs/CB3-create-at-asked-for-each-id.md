# CB3: `create_at` asked the server about each id

**Found by** an independent test of 02f84ef, by a model. It was never released.

**How it showed.** Loading 4 million objects under reserved ids took over 200 s, where 6 s had done.

**Cause,** by reading. An update reads a tracked copy unasked only if it cannot be a tree's node, and an empty page might be one. So each id's
absence was fetched and locked.

**Fix.** The session remembers the ids that it reserved. The first `create_at` of one takes it back, and it is then like an id from `create`:
the commit fails if another transaction has adopted it (S7), and the rerun gets `AlreadyExists`. For other ids, a page that is known to be wholly empty may be read unasked.

**Tests.** `ReservedIds.*` in `tests/api`. From Python, 4 million calls of `create_at` sent 34 messages in all, and 2,386 before the merge. Both loads took 16 s (one run each).

**Cost.** A transaction that is run by hand may get `Conflict` at its commit, where it got `AlreadyExists` at once, if another connection used the id
and this one has not heard. The client keeps an entry for each page with reserved ids, up to 200,000.

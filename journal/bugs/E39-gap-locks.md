# E39: an update lost to the creation of an object that it never read

**Found by** two independent tests, of the library and of the core, each by a model.

**Cause.** To keep locks small, reads of two neighbours on a cached page became one range, with the absent
ids between them. Those are the ids that others create next, and the hashes of keys that others bind.

**Fix.** A read locks its own id. Consecutive ids still make one range.

**Tests.** `Neighbours.E39*`, which failed without the fix, and all three first scripts now hold. Both tests
passed at first without it: one read in an order that the compiler chose, and the other bound too few keys
on a page that it had read only once.

**Cost.** Objects whose ids are not consecutive take a run of locks each, as they always did when fetched:
8 bytes on the wire.

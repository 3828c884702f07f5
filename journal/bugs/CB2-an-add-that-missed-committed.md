# CB2: an add that missed its object committed

**Found by** an independent test of 02f84ef, by a model. It was never released.

**How it showed.** An add to an erased object, or past its end, was acknowledged and did nothing.

**Cause.** Redo applies to any page, and the server checked only that the object had not become large.

**Fix.** The core checks each add against its object as the commit enters the log (`core/add_check`), and refuses it with `NotFound` or `Misuse`.

**Tests.** `Adds.ToAnObjectErasedOrShortenedSinceFailTheCommit`. The simulator has a total that is erased and cut short, and its seeds fail without the check.

**Cost.** A commit that adds waits for its page, if the server does not have it in memory.

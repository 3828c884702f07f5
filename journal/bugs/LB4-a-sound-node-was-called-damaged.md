# An update called plain objects a damaged index

**Found by** an independent test of a cluster under faults, by a model, once, in 0.3.0. A later test traced it.

**Cause.** It needs no fault, index or second client.

1. An update locks objects of a page, and the page then leaves the cache.
2. It fetches an erased object of that page, so the cache has an empty part of it.
3. An empty part passes for a leaf's, and a lock on serial 0 for a lock on its header. So the hold may read "keys" unlocked.
4. The update adds its own locked objects to that part, and `is_key_at_home` parses the user's bytes as a leaf.

It gave only the false error, never a wrong answer.

**Fix.** `is_key_at_home` asks whether the image is a node of a tree as it is now, and does not rely on what the part looked like earlier.

**Tests.** `ErasedObjects.DoNotMakeAnUpdatesOwnPassForKeys` has the four steps. `ReferenceModel` finds the kind: without the fix, 2 of its 24 seeds fail.

**Wrong guesses.** The message named an index, so two readings searched trades, descents, restarted requests and overruling. Over 20,000 seeds and 156,000 commits under
real faults never met it, since no load had both holes in its pages and a cache that evicts within one update.

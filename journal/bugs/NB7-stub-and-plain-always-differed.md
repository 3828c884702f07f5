# NB7: `changes` listed a small object that was changed back

**Found by** an independent test of the clients, by a model. It is in 0.3.0.

**How it showed.** Its page had become crowded meanwhile, so the same bytes were now stored under a stub.

**Cause.** [KA23](KA23-comparisons-listed-too-much.md) compared only a stub with a stub.

**Fix.** A plain object is compared with a stub's one chunk.

**Test.** `RevisionRules.NB7*`, which failed before.

**Cost.** None.

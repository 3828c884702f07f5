# A chunk that could not be read passed for a change

**Found by** an independent test by a model.

**How it showed.** `changes()` listed a large object that had been changed and changed back, while one of its chunks read badly.

**Cause.** The comparison of chunks had only two answers, and gave "different" for damage.

**Fix.** It passes over a damaged chunk. If another differs, the object has changed. Otherwise the comparison fails with `Corrupt`, as for any damaged page.

**Test.** `PassingDamage.AComparisonDoesNotTakeAChunkThatItCannotReadForAChange`, which fails without the fix.

# W1: the state that the core held as visible could expire

**Found by** an independent test of the core and store, by a model.

**How it showed.** Two groups were indexed in one call, and a cleaner that was short of room ran before the core
heard of them. A read-modify-write of an object that another client had overwritten then committed.

**Cause.** The store guessed which states its owner had passed: one was passed if a later one had been dropped. The
state between two groups is dropped without ever reaching the core. Once the visible state had expired, `version()`
gave 0 for a page whose version was gone, and `Caches::overwritten` read that as "unchanged".

**Fix.** The core says which state is current (`Snapshot::make_current`), and only earlier ones expire. A version
that is gone is later than any commit. The core asserts that its visible state has not expired.

**Tests.** `StoreSnapshots.W1TheOwnersStateOutlivesGroupsThatAreIndexedTogether` and
`W1AVersionThatIsGoneCountsAsChanged` failed before the fix. The first case was rerun, and now gets a conflict.

**Why the simulator missed it.** At most 3 ms passed between a force and the core, and cleaners rested for 20 ms or
more. A fifth of its plans now delay indexing by up to 0.5 s and allow almost no old versions. Without the fix, its
fixed seeds then break the assertion. Delay alone did so only once in about 400 seeds.

**Cost.** None.

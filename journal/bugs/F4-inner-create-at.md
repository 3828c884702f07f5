# F4: an inner `create_at` defeated the update that enclosed it

**Found by** an independent test of this release's fixes, by a model.

**How it showed.** An inner update gave `create_at` an id that the outer one had just created, and committed at every
rerun.

**Cause.** W13's fix looks at locks, and a new object has none.

**Fix.** `create_at` throws `Misuse` for an id that an enclosing update has written.

**Tests.** `Nested.F4...` failed before the fix. The script was rerun, and holds.

**Cost.** None.

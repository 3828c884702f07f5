# E7: create, erase and `create_at` overwrote another's object

**Found by** two independent tests, of the library and of views, each by a model.

**How it showed.** B committed `create_at` of an id in A's grant. A created an object, got that id,
erased it and revived it. Both commits were acknowledged, and B's object held A's bytes.

**Cause.** A's commit checks the ids that it took against others' adoptions, but excuses those that it
adopted itself, because `create_at` has locked their absence. Here `create_at` had found the absence in
A's own writes, and locked nothing.

**Fix.** An id that the transaction has erased itself is not adopted. Either it was in use, and is
locked, or it was taken by this transaction and is checked like any other.

**Test.** `S7.E7ACreateThatIsUndoneAndRedoneStillLoses`, which failed without the fix. Both scripts that
first showed it now hold. The simulator revives only ids that have been committed, so it missed this.

**Cost.** None.

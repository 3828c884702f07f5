# A commit was refused for keys that had been bound within the limit

**Found by** an independent check of the work on contention against these files, by a model. It was never released.

**How it showed.** An update bound a key, and wrote until a call threw `LimitExceeded`. Its commit then threw that too. It is of [R3](R3-limits-edges.md)'s kind.

**Cause.** A drafted key was written into its leaf before the bytes set aside for it were given back.

**Fix.** They are given back first.

**Test.** `WriteLimit.KeysThatWereBoundWithinItAreCommitted`, which failed without the fix.

**Left,** from reading. Nothing is set aside for a split that the commit has to make by itself, or for another key in the same bucket.

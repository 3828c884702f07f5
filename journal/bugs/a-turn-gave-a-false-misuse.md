# A turn gave a false `Misuse`

**Found by** an independent test, by a model. It was never released.

**How it showed.** An update read an object, and an update nested in it read that object too. If the connection had lately fought over it, the inner one
threw `Misuse`, 5 times in 87. Release 0.2 did so in none of 165.

**Cause.** A turn gives a write lock with a plain read. The inner update then needed a lock that its encloser held, though neither had asked for it.

**Fix.** A write lock that was only guessed no longer fails a nested update's read.

**Test.** `Turns.NeverMakeANestedReadAMisuse`.

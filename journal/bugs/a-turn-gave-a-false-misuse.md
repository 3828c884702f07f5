# A turn gave a false `Misuse`

**Found by** an independent test, by a model. It was never released.

**How it showed.** An update read an object, and an update nested in it read that object too. If the connection had lately fought over it, the inner one
threw `Misuse`, 5 times in 87. Release 0.2 did so in none of 165.

**Cause.** A turn gives a write lock with a plain read. The inner update then needed a lock that its encloser held, though neither had asked for it.

**Fix.** A write lock that was only guessed no longer fails a nested update's read.

**It came back in reruns,** 3 times in 351, in a later independent test. A rerun asks for its turn at a lost object, so the server did not take that lock for a guess.
The wider cause is that only a relay makes an open update's write lock stop a reader. Now a relay never holds back a read within its own writer, however the lock was taken.

**Tests.** `NestedTurns.*`. The second failed without the wider fix.

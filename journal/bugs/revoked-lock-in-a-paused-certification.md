# A wide commit could crash the server

**Found by** the simulator, with seed 722347. It was never released.

**How it showed.** The server used freed memory while it certified a commit.

**Cause.** Certification goes through a list of the transaction's locks, in slices. Between two of them the transaction gave up a lock on
an object that it had only been expected to read, and that stayed in the list.

**Fix.** Whatever takes one lock away also takes it out of that list.

**Test.** `Locks.ACertifierThatIsBetweenSlicesDoesNotComeToLocksThatItHasLost`.

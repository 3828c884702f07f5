# A reader slept on though it might pass

**Found by** the simulator, in a fixed seed that other changes had reshuffled. It is in 0.3.0, by reading.

**How it showed.** The checker of waits reported "free to go on, but sleeps". The reader would have waited for a far client to commit. No answer was wrong.

**Cause.** A quick reader may pass the relay of an object that a lenient writer holds. The writer woke such readers only if it had queued for its lock, and this one passed the queue.

**Fix.** It wakes them at every write lock that it gets.

**Test.** `Locks.ALenientWriterThatTakesMore*`, which failed before.

**Cost.** None.

# AE5: a large update starved while it waited for its turn

**Found by** a model's reading of the code, and then shown by its test.

**How it showed.** In simulated time, eight importers kept the queue of large commits full. An update had read an
object that another kept writing. It was overruled in the queue on each of 15 runs, and threw `Conflict` at its timeout.

**Cause.** Each rerun joined the back of the queue, which took longer than its locks are safe.

**Fix.** A rerun goes ahead of every transaction that is younger than its first run. It then commits on the sixth.

**Test.** `UploadTurns.AE5*`.

**Cost.** None in memory: there are no more turns than before. It can still lose while it waits for one commit ahead of it.

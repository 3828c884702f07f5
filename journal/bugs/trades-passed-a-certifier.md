# A read-only account could keep an index from being dropped

**Found by** an independent check of the work on contention against these files, by a model. It was never released.

**How it showed.** A guest spoke the protocol itself, and made a trade in one new update after another. A `drop_index` waited for as long as that went on. It is [E20](E20-guest-hinders-writers.md) again.

**Cause.** A trade locks the existence of whatever root it names, and did so ahead of a certifier.

**Fix.** The server ignores a trade while that lock's writer is holding such readers back. The update keeps its header, which also keeps its keys absent.

**Test.** `Guests.CannotPassAWriterByTrades`, which failed without the fix.

**Cost.** If the drop then fails, that leaf cannot be split until the update ends.

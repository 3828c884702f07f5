# Locks that nobody else wants

**Problem.** In `tangle` the serial core took 185 µs for each edit, which at peak would fill three quarters of it. No function had a tenth of that to itself.
Each of 45 to 100 pages got an entry with five lists, a hold, two looks at its file's and the database's locks, and a place in two queues to certify. Almost none ever met a second transaction.

**Decision.** The table points straight at a granule's only hold, and makes the entry when a second locker comes. A certifier queues only where there is an entry, and a latecomer
puts it in the queue that it makes. Intention locks are taken once for a stretch of pages of one file, and a transaction's holds are prefetched together.

Functions of the core took 8.3% of the server's 284 µs a transaction before, and 5.0% of 220 µs after: 24 µs against 11. **That is not this change by itself,** since the first run also
had 0.3 reruns an edit. The method is in [entry 45](45-a-rerun-wins.md).

**Not built.** Lock tables by shard would take the rest out of the core, but deadlock detection and certifying all at once would then need every shard.
The core's work still grows with a commit's pages: callbacks, the store's admission and the search for contested objects each look at every one.

`tangle` is now bound by the server's CPU outside the core. Of those 220 µs, the kernel has 37% and building pages 19%. Eight cores at peak have 235 µs for each transaction.

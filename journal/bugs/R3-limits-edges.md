# R3: limits were not where the manual put them

**Found by** an independent test of the clients, by a model.

1. One claim of exactly 200,000 objects was refused, because of `>=` for `>`. Fixed; `WriteLimit.R3...` fails without
   the fix.
2. An object over 2 KB counts more than 16 bytes, for its stub and its chunks. The manual now gives the sums.
3. **Partly open.** Uploads of up to 2 KB counted towards a transaction's 128 MiB, because they never asked for the
   8 MiB that it may carry for uploads. They now do (`WriteLimit.R3NorDoSmallOnes`), and count only past that.
4. An upload claims its record, so it failed on a connection that had claimed 200,000 scattered objects. The server now
   knows such a claim by its file, and counts it apart (`ManyUploads.R3*`, `BoundedTables.R3*`). Both counts have the
   same limit, and both weigh on the sessions' pool. The cost is that one session may hold twice as many in all.

**What failed.** Small uploads past the 8 MiB were sent ahead, as larger ones are. With 30,000 of 2 KB, the transaction
then failed at the 18,933rd, where it had succeeded before. Each record takes locks, the transaction comes to lock all
indexes, and the next upload cannot list its record. That change was undone. Uploads of over 2 KB take that path
already, so they have the same bound, which is also **open**. A fix would send many uploads ahead under one record.

AB1's fix raised the 8 MiB to 128, so both begin only there. `R3_uploads_use_up_limits` shows both.
Nothing is lost in any of these.

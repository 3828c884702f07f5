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
5. `roll_back` kept what uploads had taken of the allowance, so later ones were sent ahead and plain writes could pass
   128 MiB. An upload that was given twice counted as a write. A mark now holds the allowance too
   (`ManyUploads.R3Those*`, `R3NorDoes*`). Found by reading.
6. Past the allowance, which AB1 raised to 128 MiB, an upload of over 2 KB is sent ahead under a record. That failed after
   about 13,000. The publisher erased each key from the list of uploads at once, so every split of that leaf gave way to
   it. At 256 KB the next batch had to split the leaf itself, and could not. The publisher also kept each version of the
   leaf, 2 GB in all. It now unlists its records as it commits, and sets 40 bytes of its limit aside for each
   (`ManyUploads.R3TheirList*`). 70,000 such uploads commit, in 91 s.
7. If the publisher's locks were in a batch's way, the call threw `LimitExceeded`, or `Conflict` in a transaction from
   `begin`. The publisher now carries that upload's end as a write (`FullOfUploads.R3*`).

The tests of 5 to 7 failed without their fixes. **Their cost:** damage to the list of uploads, or a conflict there, now
shows in `commit` and not in the call that publishes.

**Wrong guess.** 6 was put down to the publisher locking every index. With only the fix of 7, each upload after the
13,000th took 27 ms, and a profile showed the split being tried again.

**What failed.** Small uploads past the allowance were sent ahead, as larger ones are. With 30,000 of 2 KB, the
transaction then failed at the 18,933rd, where it had succeeded before, and that was undone. It would no longer fail.
But each would take a commit, a page and a lock, and a transaction with 65,000 would lock the database.

**Open** (`R3_uploads_use_up_limits`). Past the allowance, ends count as writes if they are of up to 2 KB, or as in 7. A
fix would send many uploads ahead under one record, and move their chunks out of the publisher's writes, savepoints
and reruns. That is a new way to upload, and was not built. Nothing is lost in any of these. A second reading of
`Staging::publish` found no smaller fix: a larger allowance only moves the limit, and makes the largest commit larger (U4).

An update of 67,000 uploads of 3 KB locks the database. Beside a client that wrote an unrelated object ten times a second, it
lost all five of its runs and threw `Conflict`. Alone, it was saved at the first. The known test does not show this, which
takes minutes.

Sending small ones ahead was tried once more. `Known.R3*.small_uploads` passed, and `larger_uploads` still failed, since no batch can pass its publisher's lock
on the database. It was not kept: it would bring that case to uploads of 2 KB too.

# W10: a page outlasted the adoptions on it

**Found by** a model's reading of the client, and shown by an independent test of leads, by a model.

**How it showed.** On a connection that had adopted over 16,384 pages, `create` replaced an object that
another client had made with `create_at`, in 13 of 62 rounds.

**Cause.** A connection forgets adoptions, with every id that it holds, when an update begins and no
other is open. A transaction that had just committed no longer counted as open, but still had its page,
and returned it to the emptied pool.

**Fix.** The pool counts its fresh starts. Pages and serials go back only to the generation that they
came from.

**Test.** `S7AtFullSize.W10APageDoesNotOutlastTheAdoptionsOnIt` forces the order, and failed without the
fix. The first script now holds, in 40 of 40 rounds. No seed of the simulator adopts that many pages.

**What failed.** The test first ran on the tiny store, which refuses grants at that rate.

**Cost.** The rest of one page, once in 16,384 adopted pages.

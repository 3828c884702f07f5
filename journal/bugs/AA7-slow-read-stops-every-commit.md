# AA7: one commit that waited for a slow read stopped every other commit

**Found by** an independent test of storage, by a model. W5's fix caused it.

**How it showed.** A patch needed a sector that took 8 s to read. Three editors of other pages waited as long.

**Cause.** The store gave one answer for "the log is behind" and for "this page must be read first". So the commit
stood at the head of the queue for the log. A commit to a nearly full page, which waits to have it measured, did too.

**Fix.** There is a second answer, `page_awaited`. Such a commit is in no queue, and asks again by itself. The queue
had also kept it from starving, so two rules take that over. Pages are read in turn, not lowest first. Younger commits
to a nearly full page wait behind one that is having it measured, since each would begin that anew. Only one thread
reads a page at a time: a slow trial used to take every thread of the cleaner.

**Tests.** `ColdPage.AA7*` and `FullPage.AA7ASlowTrial*` fail without the fix. `FullPage.AA7ATrialIsNotOutrun*` fails
without the second rule. In the first script the slowest other save now takes 0.02 s.

**Cost.** Up to 32 pages are read together, so the commits of that batch still wait for its slowest.

# AL1: a small patch waited for all the page reads of another's wide commit

**Found by** an independent test of storage, by a model. AA7's fix was incomplete.

**How it showed.** On a disk of 500 reads a second, a patch to one page that was not in memory took 7.8 s beside a
commit that patched 4,000.

**Cause.** All pages that waited to be read were in one queue, which was swept in order of id.

**Fix.** `ReadOrders` has a queue for each commit, and fills each batch with a page from each in turn. One queue is in
at most four batches at a time, which leaves threads for the others. Pages to be measured share a queue of their own.

**Tests.** `StoreReadTurns.AL1*` fail with one queue for all commits. In the first script the slowest patch now takes
0.3 s, and the wide commit as long as before.

**Cost.** A small patch may share its batch with up to 31 pages of a wide one, and waits for the slowest of them.

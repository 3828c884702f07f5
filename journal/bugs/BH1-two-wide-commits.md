# BH1: of two wide commits on one connection, one failed for good

**Found by** an independent test of the server's limits, by a model.

**How it showed.** At `--memory 1GiB`, two threads each committed 500,000 pages. One got `LimitExceeded` and was not rerun,
though each commit fitted alone.

**Cause.** The fix of AW2 weighed the whole session, and blamed its largest commit that was not yet in the log.

**Fix.** Only a commit that cannot fit beside its session's claims gets `LimitExceeded`. Otherwise the oldest transactions
that fit stay, and the rest get `Unavailable` and are rerun. A rerun keeps its age, so it cannot lose for ever, as the
largest would if they were chosen by size.

**Test.** `SharedPool.BH1*`. Three failed without the fix, and the fourth guards the case of claims. The first script now holds.

**Cost.** The loser runs its function again. It may be a younger transaction that has yet to commit. A commit that does
not fit beside an older transaction that stays open, such as one that encloses it, is rerun until its timeout.

**What failed.** The first fix acted only if commits were the excess. Two updates that rewrote 480,000 pages each took their
locks as they ran, and so, as before it, ended their session ten times over, until both timed out.

# K6: a commit of over a million pages never entered the log

**Found by** a model, while measuring what was left of [Q6](Q6-long-turns.md).

**How it showed.** With `--memory 8GiB`, a commit of 1.5 million pages ended in `OutcomeUnknown` after its 60 s timeout.

**Cause.** A wide commit that found no room waited 4 µs for each page before it asked again. The store lengthened the log
for it, heard nothing for 2 to 4 s, and gave the room back.

**Fix.** It asks again within half of the time for which the store remembers. Both use one constant.

**Test.** `WideCommit.K6*`, which failed without the fix. Real commits of 1.5 and 2 million pages now succeed.

**Cost.** While such a commit waits, the core looks at all of its pages once a second.

**What failed.** The test first passed without the fix, since the simulated disk's clock stands still unless a test moves
it. The first measure of Q6 at two million pages was of a session that ended for holding too many locks at 2 GiB.

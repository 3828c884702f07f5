# Q2: a fix for a false "the disk is full" had never been replayed

**Found by** reading the history, by a model. One seed in 10,000 had shown the bug, and `12d3cc3` fixed it by reading.

**Cause.** A cleaner that wanted to grow the page file while another shrank it reported no room. The simulator's
databases were too small to shrink, so its test of rare paths excused this one.

**Fix.** The product was right. The simulator now sometimes lengthens the page file before a start, and stalls the
resize that follows. Its seeds reach the path, and the excuse is gone: `Seeds.ReachEveryProbe` demands it.

**The other two fixes that were named.** `ccc44e6` came with `StopsHurryingOnceThereIsRoomThoughCommitsNeverPause`.
The fix in `0421ecd`, for a thread that may not ask for its CPUs, had none; `CpuPlans.LetThreadsShareAFewCpus` now has a case with no CPUs.

**Cost.** None.

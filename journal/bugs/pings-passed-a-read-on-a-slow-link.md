# On a slow link, a read behind other threads' replies timed out

**Found by** an independent check of the merged read path against [T1](T1-slow-link-times-out.md), by a model, before any release had it.

**How it showed.** Nine threads of one connection prefetched 1.9 MB in all, at 100 KB a second with a timeout of 3 s. Three got `Unavailable`, though the link never rested.

**Cause.** T1's rule takes an answer to a later request as proof that the server has missed a deadline, since replies came in order. Now pages are built only when the link
has room, and the answers to pings pass them. T1's tests have one call at a time, and a simulated link that is never full for long.

**Fix.** A message that passes such replies names the first of them (`held_back`). For it and later requests, the time that the link took until then does not count.

**Test.** `OnAVerySlowLink.AReadBehindOtherThreadsRepliesDoesNotTimeOut`, which failed without the fix. With only one other thread it passed, since transactions take turns.

**Cost.** One more field in each message. A later request that waits for something else may time out late, by as long as those replies take.

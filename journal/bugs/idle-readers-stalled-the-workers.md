# Idle readers stalled every worker as they ended

**Found by** the first runs [at full size](../85-three-billion-objects.md), and traced in [journal 89](../89-stalls-at-full-size.md). It was never released.

**How it showed.** Five seconds after a burst of reads from the disk, edits and views stopped for 0.1 to 1.3 s. Any database with pages that are not in memory could show it.

**Cause.** A pool's thread ends after five idle seconds, and joins the one that ended before it. It did so with the pool's mutex held. A thread that has read pages
ends with `io_destroy`, which takes tens of milliseconds. A burst's 31 threads fall idle together, so those waits added up, and each worker with a job to post waited too.

**Fix.** It joins after it has released the mutex.

| Not chosen | Why |
|---|---|
| Threads that never end | An idle server would keep 70 more threads, each with its allocator's cache |
| Lend the queues of reads from a pool | Whatever else is slow at a thread's end would still hold the mutex |

**Test.** `JobPools.TakeJobsWhileIdleThreadsAreSlowToEnd` fails without it.

# The cleaner was the limit

**Problem.** From three times peak, runs that were going well stalled for seconds, often about 10 s in.
[We had blamed the core](18-the-bottleneck.md#the-scheduler-and-then-the-core), which was full in every stall.

**How we knew.** We printed each second's waits beside each thread's CPU and the server's own metrics.
At four times peak with checks, every stall began in the second when the cleaner's lag reached its limit.
Commits then queue for the store, and a commit that waits must take locks on all that it has read. Locks
granted for each commit went from 13 to 25-30, and that is what filled the core.

The cleaner had 1.1 of the 1.4 CPUs that the log and its index leave. Its two threads waited for the disk, or
one was busy with a checkpoint. When behind, it made writes of 2 MiB, which fall out of the processor's
cache between building and writing, and which the log queues behind.

**Wrong guess.** Each stall also began as the heap grew, and we spent a profile on that. It is an effect: a
longer backlog needs more memory.

All runs are `yard` with checks on one machine. Waits are edit p99 and view p99, in ms.

| Change | Load | Before | After |
|---|---|---|---|
| Four threads, and writes of 256 KiB however far behind (`e46e630`) | 4, for 55 s | Three runs, all with stalls: 1,700-3,400 and 1,500-3,300 | One run: 12.3 and 4.1. Cleaner CPU about 0.8, from 1.0 |
| Overlap the index's memory misses (the same commit) | 3.5 | Indexing took 0.20 of a CPU | 0.14. Lookups fell from 15% of the cleaner's time to 12% |
| Start folding gently on every disk, not only [slow ones](22-a-disk-with-a-ration.md) (`a41b2d3`) | 4.5, from an empty backlog, alternately | The lag peaked at 91% and 99%, and the second run stalled | 86% and 86% |
| Put off pruning and compaction above 87%, and plan memory for a full backlog (`aa214b3`) | 4.3, for 100 s, on a slow host | It fell behind when the first check ended: 2,950 and 2,890. The heap was purged, and lost 60% of its huge pages | One stall of 4 s: 65 and 31. No purge |

All of this and [shared sending](27-any-thread-sends.md) (`70a6e03`) were timed alternately against `ab186e9` on another
machine, for 12 s at 3.5 times peak just after a load. Edit p99 was 13, 17 and 7.3 against 19, 16 and 15. View p99 was
4.6, **6.2** and 2.9 against 6.4, 4.7 and 4.7, and server CPU 50 µs against 48. So short a run stalled for neither.

**Putting off compaction was a bug.** An independent check kept the backlog full with small random patches,
and the page file grew to 3.9 times its live bytes, where it should stay near 1.5. We had reasoned that slabs
would die by themselves. We took the putting off out again, and kept the memory plan. The two were timed together,
so the last row overstates what remains.

The file then still reached 1.8 times, against 1.4 with two threads, which committed less. Holding folding back
while compaction is behind (`09c06aa`) left it at 1.77: the excess was dead slabs, waiting for a checkpoint. Counting
those too (`47c40b8`) gave 1.55, in one run of 100 s.

**Why the first wave matters.** After a quiet spell, each change at the head of the backlog is the first to
its page. Folding it costs 3 bytes for each byte of log, where the steady state costs 1.2. Moving the whole
ramp down would also have made room, but by our sums costs 9% more writes for good. The gentle start costs
nothing once the backlog has settled. It does cost writes in a burst too short to fill the backlog.

**What is left.** A server that meets 4.5 times peak within seconds of starting still stalls for 5-7 s. Its
heap must grow by 400 MB a second, and this virtual machine supplies fresh memory at about 300.

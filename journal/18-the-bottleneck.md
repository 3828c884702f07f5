# The bottleneck, as it moved

Edit p99 in `yard` at peak on a quiet 32-core virtual machine, where a memory miss costs 430-690 ns
and waking a thread 13 µs. The floor is 1.0-1.2 ms.

| Step | What the profile showed | Change | Edit p99, three runs |
|---|---|---|---|
| First run (`c8807a8`) | Clients at 175 µs a transaction, mostly memory misses | | 7.0, 13, 22 |
| `9327bb3` | | Prefetch a page's slots; huge pages | 13, 22, 151; client CPU down 4% |
| `c152fb6` | Huge-page faults on the log thread, 9% of the server's CPU; the cleaner's writes ahead of the log's | A thread touches memory ahead of the heap; small, paced cleaner writes; no S locks for a commit that logs at once | 3.5, 3.7, 4.9 |

The last row's changes were timed together, and on another host than the first two rows.

**Wrong guesses.** Huge pages alone did not help the tail, and each fault now took up to a
millisecond. Prefetching was meant to save a fifth of a client's time, and saved a twenty-fifth.
And our first way of recording changes only for shared pages dated the record from the start of the
flush group, which could refresh a copy wrongly; the simulator failed 9 of 1,200 seeds before it was
committed.

## Headroom

`yard` without checks, the server on 8 cores and the clients on 24. Each row is one run of 10-36 s, on
a host whose noise alone can double a p99. Each stage of a commit was timed inside the server.

| Step | What the profile showed | Change | Load | Server µs a transaction | Edit p99 |
|---|---|---|---|---|---|
| `fe75db9` | The log's thread wrote, indexed and published in turn. The core took 0.9 of a CPU, and hopped between five | | 3 | 53 | 20 |
| `2e92b56` | | Index beside the next write. A busy core stays on its own thread | 3 | 54 | 31; two more runs collapsed |
| `35cedeb` to `9a4b196` | The allocator took a tenth of the server, and compaction a third of the page writes | [The log's tail stays in memory](21-memory-that-stays-put.md); [compaction folds](20-old-redo-stays-in-the-log.md); a page is cached as built only at its second read; a committer builds its pages while it waits | 3 | 49 | 6-13 each second, until the heap was purged |
| `519212e` | Purges of the heap | One size for full pages; cleaners at a lower priority | 3.5 | 43 | 14 |
| `307792e` | Hundreds queuing for one object | [Relays of writers](23-relays-of-writers.md) | 4 | 42 | 94, from 6,300 |

**Scheduling.** Eleven busy threads share 8 cores, and a cleaner that holds one for a time slice
delays every request behind it. Within one run we tried four settings for ten seconds each.

| Setting | Edit p99 in each second |
|---|---|
| All alike | 10-26 |
| Cleaners in the idle class | 10-14, but a busy machine would starve them while they hold locks |
| Also each thread pinned | 7-155 |
| Core and log in a real-time class | 12-350: they starve a network thread |

We took a middle way, a niceness of 8.

**Wrong guesses.** We expected the core's own thread to take over under load, and it ran a seventh of
the time: others had always borrowed the core again before it woke. Reserving the core for it gained
nothing by itself, as the core was not yet the limit. We also expected fewer client processes to save
wake-ups; two in place of eight collapsed at four times peak.

**Where the time is now.** At 3.5 times peak the server uses 5.1 of its 8 cores: over half on network
threads, mostly in the kernel, where sending on loopback includes waking the client; 0.7 on the core;
0.7 on the cleaners. The clients use 18 of their 24, and 21 at four times peak. Two thousand caches in
one machine are all cold in its processor, so half of their 150 µs a transaction is memory misses, and
even the floor's clients take 45. At five times peak they would need 26 cores, so the target cannot
be shown on this machine. Two ways on were not built: a waiting thread could read its own reply, which
saves one of an exchange's wake-ups, and the core could be split by page.

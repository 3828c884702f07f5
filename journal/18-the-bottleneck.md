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

**Where the time is now.** At 1.5 times peak the server's CPU goes to sending (about 14%), the core
(12%), touching fresh memory while the cache fills (12%), the cleaner (5%), re-arming `epoll` (5%)
and building pages (4%); the rest is spread thin. An edit crosses six thread wake-ups. At three times
peak the server uses 5 of its 8 cores and the clients 16 of their 24, and edit p99 is 16-61 ms. Two
thousand caches in one machine are all cold in the processor's, so the clients limit headroom here
as much as the server does. Nothing has yet been done about headroom itself.

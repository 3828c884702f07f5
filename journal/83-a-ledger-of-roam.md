# A ledger of the server in `roam`

**Problem.** `roam` took 275 µs of the server for a transaction. Eight cores allow 235, and its bursts 130. [Entry 44](44-six-kinds-of-day-again.md) blamed the page index's mutexes.

One profile of 7033d84 at peak, on a busy machine, where it took 325 µs and the floor 109:

| | µs | |
|---|---|---|
| Sending, in the kernel | 87 | 31 to wake the client, and 35 to clear socket buffers in memory that the host had taken back |
| Finding and building pages | 45 | |
| Selecting objects and following references | 26 | 26 pages for each transaction |
| The core | 25 | |
| TLS | 21 | 28 KB |
| The log and the cleaners | 23 | |
| Notices, and tracking copies | 28 | 23 notices for each transaction |
| Receiving, and epoll | 14 | |
| The rest | 56 | Nothing over 5 |

**Entry 44 guessed wrong.** Workers stood idle for only 3% of the machine. Most of the idle time was the log's own CPU. And on a quiet machine the rate fell
as a run went on, with 17,000 to 37,000 deadlocks in 100,000 commits: clients gather at the popular areas, as they do in `spatial`.

## One image for each page

Counts showed five builds of a page for each change. Over half of the pages have unfolded redo, and a built image had only the cache's spare room.

| Option | |
|---|---|
| More room for built images | Not tried. It would take 2.6 GB from the redo, and so several times the writes |
| Find one object in the redo, and build nothing | Not tried. It keeps the mutex and four memory misses for each link |
| An index of each page's changed objects | Not tried. It needs least memory, but every reader would need a second kind of page |
| **The built image takes the base's place** | Built, for a version that is read twice, or whose forerunner was |

The price is that a long view goes to the disk for more of the pages that have changed since it began. We did not count how many more.
By itself, in single profiles, finding and building fell from 12.4% of the samples to 8.1%.

## A spare worker

The log uses a quarter of its CPU. In d4fccc8 an eighth worker shares that, but is only a deputy, so it runs when another is busy. The workers' CPU rose from 6.3 cores to 6.8.

Both changes together, in three alternating runs at peak on a quiet machine:

| | `roam` done, % | Server µs | `yard` edit p50, ms | p99 |
|---|---|---|---|---|
| 7033d84 | 51, 42, 49 | 281, 313, 274 | 2.00, 2.23, 1.87 | 4.19, 13.9, 4.46 |
| With both | 57, 52, 60 | 254, 273, 253 | 2.03, 1.90, 2.10 | 4.46, 4.33, 4.72 |

**The spare worker was then removed.** By itself, in single runs of `tangle`, it completed 91% against 94% without. The log waited for its CPU for 23% of the time, and a group took
1.0 to 1.3 ms instead of 0.71. With a low priority it completed 93%. So the gain above is probably all the cache's.

## A signal that waits

A trace of `tangle` had workers asleep for 0.39 s of each second inside `pthread_cond_signal`, up to 9 ms at a time. glibc 2.36 waits there for waiters that it
woke earlier to run, and the threads for scans have low priority. The trace did not show the caller. The pools had the only condition variable with many such waiters, so each thread now has its own.

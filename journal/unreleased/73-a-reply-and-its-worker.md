# A reply and its worker

**Problem.** In `roam` at 0.35 of peak the server took 422 µs a transaction, three times the floor.

| Row | Share | What it was |
|---|---|---|
| Sending | 18% | Over half is waking the client, which only loopback charges to the server |
| Gathering | 18% | Three memory misses for each page, one after another, and a count of owners |
| `epoll_wait` | 14% | 8% in the mutex of the one `epoll` that all workers shared |
| TLS | 8% | OpenSSL's records |
| Tracking and evicting | 6% | A binary search and a move of kilobytes, in runs with hundreds of holders |

**The method.** A busy host's speed changes from second to second. So two servers ran at the same time,
each on 8 CPUs with 2,000 clients on 8 more, and the same seed.

## Whose connection it is

| Design | Server CPU in `yard` at 0.7 | Turns that waited over 0.125 ms |
|---|---|---|
| One queue for all (b3d7439) | 123 µs | |
| A home and a deputy (6ec674e, kept) | 112, 112 | 9.4%, 11% |
| A home alone | 107 | 12%, 19% |

A socket is in the `epoll` of two workers, with `EPOLLEXCLUSIVE`. The kernel tells the home, and the deputy
only if the home was awake. So a connection mostly stays in one cache, and no mutex is shared by more than two.
The deputy costs up to 5% of the CPU. Four more pairs could not tell the two apart by edit p99, on a host too
busy for that. It stays because [fixed workers lost](40-workers-that-finish-what-they-read.md) the tail in
five runs of five, and a 16 MB commit should not hold up an eighth of the clients.

An exclusive watch may not ask for `EPOLLRDHUP`, and without that an end which arrives together with the last
message is missed. So each worker has a second `epoll` for hang-ups.

## The pages of a reply

| Change | Its row, in `roam` |
|---|---|
| Pages are borrowed, and each step is taken for all pages before the next (8c193ea) | Gathering: 17.9% to 11.9% |
| A holder remembers its place in each run (30cdc06) | Tracking and evicting: 6.0% to 3.6% |
| LEB128 in parts and notices (ce2a167) | About 1.2 KB of a transaction's 28, by arithmetic |

Those runs were at different loads, 0.35 and 0.25. Side by side, the first two took 459 µs to 446, less than
their rows suggest: at that load a wake-up for each message is half of the total.

A hash table for each run would also have ended the search. The library's smallest takes 1 KB, and a large
model has a million runs with one holder each. Requests keep fixed widths, so that what the server
allocates for one stays in proportion to its size.

A chain of references cannot overlap its misses, and is now the largest part of gathering.

## The server's ledger

µs a transaction in `yard` at peak, on 10 million objects, sampled for 3 s. The two versions took turns, each
with its own benchmark. The host was slow and sampling adds its own cost, so only the shares compare with other runs.

| | 1af5ea3, twice | 9c68c03, twice |
|---|---|---|
| Kernel: TCP, with waking the client | 28, 30 | 25, 34 |
| Kernel: sleeping, `epoll` and other | 16, 16 | 16, 20 |
| Kernel: the log's disk | 5.6, 5.7 | 6.6, 4.9 |
| TLS | 11, 12 | 8.5, 11 |
| Allocation, copies, mutexes, clocks | 15, 16 | 11, 13 |
| Our own code on the way of a request | 24, 26 | 22, 29 |
| Cleaners, the absorber and the heap | 13, 14 | 21, 17 |
| **Total** | **112, 119** | **111, 130** |
| Edit p99, ms | 9.4, 10 | 4.7, 14 |

The one row that is larger in both turns is the background's. [On a quiet host](74-the-last-measurements.md),
without sampling, the totals were 61 and 79, which this ledger does not explain in full.

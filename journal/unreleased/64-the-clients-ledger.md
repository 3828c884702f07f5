# The client's ledger

**The question** was where a client's CPU goes beside the floor's, and what small changes gain.

## The ledger

µs a transaction in `yard` at peak: 2,000 clients and 20 million objects, sampled by `cpu-clock` and sorted by
symbol. One run each, on a machine with nothing else to do. The last column is from another such machine, and
one build's total moved from 166 to 178 between runs there. `bench/scripts/build_baseline` built 1af5ea3.

| | Floor | 1af5ea3 | b3d7439 | 01b56c1 |
|---|---|---|---|---|
| Kernel: TCP | 10 | 10 | 14 | 15 |
| Kernel: sleeping and waking | 23 | 28 | 48 | 35 |
| Kernel: other | 7 | 15 | 16 | 16 |
| TLS | 4 | 12 | 12 | 12 |
| Allocation, copies, mutexes | 0 | 19 | 20 | 18 |
| Messages | 0 | 6 | 8 | 8 |
| The library's reads | | 38 | 48 | 40 |
| The library's writes | | 6 | 6 | 5 |
| The benchmark's own work, and the rest | 22 | 31 | 32 | 29 |
| **Total** | **67** | **165** | **204** | **178** |

The floor's reads count as the benchmark's. So Strake is at 2.6 times the floor, and **misses T22's 1.5**: that
is 100 µs, and the rows outside the library already come to 107. In `share` the library's reads take 111 of
329 µs, and in `roam` 106 of 417. Its profile is flat, and its largest items are memory misses on the objects
themselves and on the cache's table.

## One edit

µs from the call to its return, as the mean of the edits near each percentile, from `last_waits()`.

| | | Own work | Fetches | Commit | of which callbacks; the log | Round trips | Total |
|---|---|---|---|---|---|---|---|
| `yard` at peak | p50 | 306 | 61 | 922 | 78; 566 | 1.3 | 1,289 |
| | p99 | 500 | 505 | 2,476 | 272; **1,624** | 1.9 | 3,481 |
| `share` at half | p50 | 502 | 283 | 1,119 | 247; 586 | 2.0 | 1,904 |
| | p99 | 828 | **2,674** | 1,654 | 493; 782 | 5.5 | 5,156 |
| `roam` at 0.3 | p50 | 471 | 917 | 1,046 | 129; 644 | 3.0 | 2,434 |
| | p99 | 782 | **2,518** | 2,298 | 322; 1,478 | 3.5 | 5,598 |

The client's own work is a quarter of the median and a seventh of the tail. `yard`'s tail is the log. `share`'s
is, by its count of round trips, the 1% of edits in a teammate's home, whose six steps no server can guess. The
callbacks were cut [afterwards](63-asking-for-less.md).

## What each small change gains

None can be told from the noise in `yard`. Each row is one run with that change alone put in or taken out,
between two runs of the same build without that difference.

| | Client CPU, µs: with; without | Elsewhere | |
|---|---|---|---|
| An update's cached reads take no mutex | 174 and 166; 156. Earlier 227 and 209; 236 | Reading a file in an update: 93 and 146 ns an object, for 109 and 158 | Kept |
| A prefetch's memory misses overlap | 174 and 166; 169 | Prefetching and reading 500 scattered objects: 190 and 173 ns, for 200 and 247 | Kept |
| The benchmark frees memory by its size | 227 and 209; 225 | | Kept, as less code |
| Link-time optimisation, both ends | 204; 203 | Server CPU 97; 98 | Dropped again |

The single paths were timed side by side on a busy machine, where a view reads adjacent objects in 16 ns. So T13's
50 ns is met for a view's runs of objects, and not for scattered ones or in an update.

Profile-guided optimisation was not tried again. Its profile would have to be made during each package's build,
with a running server, or else be kept in step with every change to the source.

## Reading without the mutex

A read must be known to whichever thread next sends a message or takes in a notice.

| Option | |
|---|---|
| A ring of ids, as for [writes](46-one-arena-for-writes.md) | A notice may pass between the read and its note. It needs a fence, and a way to take the note back |
| A prefetch records all that it names | It locks what is never read, and does nothing for a program that does not prefetch |
| One atomic word of marks for the page being read | Chosen. Taking the marks closes the word, so each read is either taken or refused |

The first read of each page still takes the mutex, and so does each read of a program that hops between pages.

**The wrong guess** was that the mutex and the dependent misses were the cost. A thread that wakes 17 times a
second finds nothing in the processor's caches, and pays a little everywhere.

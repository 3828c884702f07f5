# 131. As few workers awake as the load needs

**Problem.** At peak in `yard` seven workers share about two CPUs of work. So nearly every request found its worker asleep, and paid for a wake-up and for a CPU whose caches were cold.
The sign was that a transaction cost less the busier the server was: `roam` took 274 µs at 0.4 of peak, and 214 to 243 in saturation ([127](127-where-the-time-goes.md)).
A socket was also in three `epoll`s, its home's, its deputy's and one for hang-ups, and the kernel called each for every packet.

## Options

| Option | |
|---|---|
| A home and a deputy for each connection, as before | The deputy is woken whenever the home is busy. That is the most wake-ups that there can be |
| One `epoll` that every idle worker sleeps in | [It lost before](unreleased/73-a-reply-and-its-worker.md), and loses again below. It has the same wake-ups, and a shared mutex |
| Workers poll | The ideal server spent 82% more CPU that way |
| **One `epoll` and one set of lines, and a roster** | Kept. A worker that is awake takes the next request. Another is woken only when the line grows, or when no turn has begun for 300 µs |

The roster is a state machine with no clock or I/O, in `runtime/threads/roster`. While any turn runs, one sleeper either watches the sockets or stands by on a timer, so a worker that stalls delays the others' clients by at most that patience.
An idle server has two watchers and no timer. Long turns, such as a slice of a large reply, count as nobody being there.

## Measured

`yardstick` on 4 Xeon cores that other work shared, with 5 million objects and 1,000 clients. Each figure is one run of 5 s, in the order shown. *Line* is how many requests may wait for each worker that is awake.
A patience of zero is the second option above.

| At 0.4 of peak | `yard`: server µs | Edit p99, ms | `share`: server µs | Edit p99 |
|---|---|---|---|---|
| Homes and deputies | 74.8 | 3.0 | 120 | 4.5 |
| Roster, line 2 | 72.5 | 3.1 | 115 | 4.9 |
| Roster, line 4 | 76.1\* | 3.7\* | 105 | 4.6 |
| Patience zero | 75.0 | 3.2 | 126 | 4.5 |

| `share` at 0.55, a later build | Server µs | Edit p50 | Edit p99 | View p99 |
|---|---|---|---|---|
| Patience zero | 119, 119 | 2.5, 2.4 | 5.9, 8.3 | 2.4, 2.1 |
| Line 2 | 114, 112 | 2.6, 2.6 | 7.7, 6.2 | 2.9, 2.5 |
| Line 4 | 112, 114\* | 2.6, 2.7\* | 5.8, 13\* | 2.7, 3.0\* |
| Line 8, patience 600 µs | 107, 110\* | 2.6, 2.9\* | 5.8, 8.1\* | 2.6, 3.7\* |

\* The host withheld 0.2 to 0.3 CPUs.

So it saves 3 to 6% of the server's CPU, and up to 10% with a longer line. **It costs an edit 0.1 to 0.2 ms at the median, and a view's p99 about 0.4 ms.** The line was set at 3, between the two that were safe.

**A wrong guess.** I expected 15% or more. Four cores at these loads have one or two workers busy, so there was less to consolidate than on eight, and most of a wake-up's cost over loopback is the server's waking of the client, which no roster changes.

## In overload

The workers now count as crowded when all are awake and four requests wait for each. Before, each judged by its own `epoll`.
`keys` with a tenth of its views at 1.2 of peak, on 4 cores with 10 million objects in 4 GiB, was run once on the builds before and after this change.
It did 101% of its work at 410 µs before, and 93% at 474 after, while the host withheld 0.9 CPUs. **So a cost in overload is not ruled out.**

The first build with live pages as well did 34% with the old gathering, and 44% and 72% with [the new](130-a-reply-is-made-once.md). In the worst of those, 16% of the samples built whole images for readers and 19% read the disk.

## Not built

A worker on the log's CPU gave the ideal server 16% in saturation. That CPU now also indexes, and a worker that is preempted there while it holds the core would delay every commit. It needs eight cores to measure, and was not tried.

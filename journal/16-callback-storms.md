# Lock and callback storms

**Problem.** The baseline calls back every cached copy. In `storm` without checks it did 2,817
edits/s of 4,000 at 3.5 messages a transaction, and a write to a page in 1,500 caches took up to
412 ms. In `yard` without checks its edit p99 was 10.8 ms.

We built three policies, all with snapshots and patience: **always** retain (`fcd9703`), **never**
(`36f2031`) and **adaptive** (`c152fb6`).

## One machine

Edit p99 in ms, as the median (range) of three runs of 8 s. Two commits alternated on each host,
and hosts differ, so compare along a row.

| Case | Always | Never | Adaptive |
|---|---|---|---|
| `yard` | 6.0 (5.5-8.9) | | 3.7 (3.5-4.9) |
| `yard`, a noisier host | | 35 (30-1,174) | 7.0 (4.9-7.9) |
| `storm` | 24 (24-27) | | 6.6 (6.3-11) |
| `storm`, the noisier host | | 45 (30-638) | 26 (24-28) |
| A hot set that moves (adaptive on another host) | 8.1 (7.3-8.7) | 9.7 (8.9-24) | 4.9 (4.5-5.5) |
| A tenth 40 ms away; near clients (likewise) | 2,349 (1,913-2,684) | 3,355 (1,946-3,758) | 43 (42-43) |
| `yard` at twice peak | | Finishes 72% | 7.9 (7.6-8.7) |
| Messages a transaction, `yard` | 1.28 | 2.52 | 0.93 |
| Server CPU a transaction, `yard` | 81 µs | 123 µs | 62-70 µs |

## Separate machines

Edit p99 in ms of each 20 s run. The network was near its limit, so a factor of two is noise. The
last two rows have the client of `ef59714`; before it, all three collapsed in most such runs.

| Case | Always | Never | Adaptive | Floor |
|---|---|---|---|---|
| `yard` | 29, 33, 231 | 28, 37, 10,469 | 19, 27, 52 | 17, 19, 50 |
| A hot set that moves | 13, 51, 210 | 24, 1,443, 1,745 | 12, 20, 43 | 26, 27, 43 |
| `storm` | 101, 2,349, 2,886 | 3,355, 5,637, 6,711 | 61, 147, 260, and one collapse | 64, 113, 528 |
| A tenth 40 ms away | 3,892 and two collapses | three collapses | 52, 56, 86, 143, 361 | 22 |

**We kept adaptive.** It has the fewest messages in every case. Never wins only the quiet write (5 ms
against 50) and the hot edit when the hot set moves (11 against 25), since it calls nobody back.

## Tuning it

| Change | Why | Effect |
|---|---|---|
| A page is restless at three writes in 2 s, not one | One write made every reader ask for 2 s: 40-100 µs a read in place of 0.4 | Not timed alone |
| An edit in a teammate's area retains nothing (`a2a2fe6`) | Each left about 15 pages retained | With `ef59714`: near edit p99 43 → 31 ms beside distant clients |
| 24 callbacks a millisecond, not 32 | We guessed that the bursts were `storm`'s p99 | With the above: 8.7 → 7.9 ms, within the noise; the quiet write 49 → 58 ms |

## What is left

Callbacks are no longer a cause of waits in `yard`, at 0.03 a transaction
([figures](../docs/performance.md)). A cached view's p99 is the closest of T2's figures. The view sends
nothing: its time is the wake-up of its thread, memory misses in a cold cache, and now and then the
client's own edit ahead of it. With 10,000 clients, each is active so seldom that renewing leases
raises the messages of a transaction from 0.8 to 1.5. [The bottleneck](18-the-bottleneck.md) has the
profile.

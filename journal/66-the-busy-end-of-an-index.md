# The busy end of an index

**The problem.** In `keys`, one leaf takes 4,000 inserts and 3,000 short scans a second. Neither it nor its parent can be cached. So a bind fetched a branch of 5 KB and then locked the leaf,
and a scan was sent the whole leaf. Once splits fell behind, scans took 25 KB of the average transaction's 53, which put them further behind.

| Option | |
|---|---|
| Keep an old branch as a hint | Right for falling keys, and nearly always wrong for rising ones. Not built |
| Assume that a new key is absent, and check at the commit | No exchange at all. But `bind` would report what no state holds. Not built |
| Let an insert that is committing land in the donor, so that a split need not wait for it | The drain must then outwait such inserts before it lists the keys, and so must every merge. Not built |
| **The server descends** | Chosen |

A worker finds the leaf before the request meets the core, and renames the request's pages. The core sees an ordinary fetch, and the client takes the page as one more hint. So no rule of locks changed.
A view's scan gets the first few keys with bounds, which its cursor takes for a narrow leaf. At either end, a bind and its commit are now sent under 600 bytes, and a scan of 20 keys under 2,500 (`BusyEnd.*`).
Leaves at a falling end are now left seven eighths full, like those at a rising one.

## Figures

`bench/scripts/yardstick --seconds 10 keys` on a quiet 32-core machine, with [entry 65](65-a-cache-of-what-is-read.md) and the other work of that time on the core and the locks. Each is a single run.

| Load | Edit p99, ms | View p99 | Round trips | KB sent, and lacked | Rerun, % | Server µs | Client µs |
|---|---|---|---|---|---|---|---|
| 0.7 | 7.6 | 2.4 | 1.43 | 13.6, 8.4 | 0.10 | 191 | 448 |
| 0.85 | 7.7 | 2.4 | 1.41 | 13.3, 8.5 | 0.13 | 175 | 426 |

At peak, in a run from which the host withheld 54 s of CPU, edits [stopped for good](bugs/full-leaf-stopped-all-inserts.md) after two seconds.

## Splits in a backlog

None of these was timed by itself.

- A split waits for every commit that holds the header, and holds back new inserters. One commit that outwaited a read lease stopped them all for 500 ms. Now they pass whenever it has waited 4 ms.
- Each janitor that lost came back up to 32 times, and fetched and sorted the leaf each time: three failed attempts for each edit. At a busy leaf they now take turns and try once, and a new one comes with each 8 KB.

## Left

- A bind costs an edit one round trip of its three.
- A split can still fail an update that has read a key of a quiet leaf from its cache, and has yet to disclose that.
- A client's first scan of a busy leaf, and one in every 10 s, gets all of it.

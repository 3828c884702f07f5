# 145. A cheaper core

## The problem

One thread at a time is in the core, so its cost for each edit caps the server whatever its cores. The target was at most a third of a CPU at peak, and the aim a third of the cost.

```sh
bench/scripts/yardstick --objects 5000000 --clients 500 --memory 2GiB --force-ms 0.35 --load 0.25 --warmup 8 --seconds 6 CASE
```

The server had 2 cores of a shared Xeon, and the release's flags without profile-guided optimisation. `yard` ran at twice that load. Figures are from `perf` for 4 s, one run each, and count the samples under the core's latch.
The same work drifted by about a tenth from run to run. There were no hardware counters.

An earlier study had taken the cost for a fixed 70 µs. It is rather 25 µs and 0.8 µs for each lock: `yard` took 17 locks an edit, `keys` 84 and `tangle` 112.
A lock was copied into a step, and then into a hold of 224 bytes in two hash tables. Certifying, logging and releasing each passed over all the holds again. Yet nearly no page ever had a second locker.

## Options

| | Design | Result |
|---|---|---|
| A | Keep the holds, in an arena, with one table | Not built. A grant would still write four cache lines, and a second grant on a page would allocate for its date |
| B | A light table of shared locks in front, and move a whole transaction to the full one at its first conflict | Not built. One write to the hot page would move every open reader of it |
| **C** | A page's only holder keeps a 32-byte grant in a list. A second locker moves that one page to the full table | Built. It replaced the earlier shortcut for one holder, so there are still two forms |
| D | An open-addressed table of our own, to prefetch its slots | Not built. Lookups are about a seventh of what is left, and the processor already overlaps some |

## Results

| µs an edit under the latch; share of the server's samples | `yard` | `tangle` | `keys` |
|---|---|---|---|
| Before | 40; 7.5% | 113; 7.0% | 125; 9.4% |
| "Run a message in place when the core is idle" and "Make a lock that nobody contends for nearly free" | 29; 5.2% | 67; 3.8% | 75; 5.3% |
| At "Have a paused certifier await a file's reader", with others' changes to the store and the caches | 28; 5.2% | 59; 4.8% | 76; 5.7%, on a disturbed host |
| That, as a share of one CPU at 4,100 edits a second | 11% | 24% | 31% |

The first two commits were not timed apart. These are each change's own functions, in µs an edit, from the same profiles:

| Change | Functions | `yard` | `tangle` | `keys` |
|---|---|---|---|---|
| Sole holds, implicit intentions, and locking with no step | Taking, certifying and releasing locks | 11 to 3.7 | 47 to 18 | 57 to 25 |
| A message runs in place | The gate's `submit`, outside the core | 6.0 to 3.1 | 11 to 6.2 | 11 to 6.4 |
| A scan no longer builds the pages that were just edited | `Occupancy::list` | 2.6 to 0.1 | 0.9 to 0.5 | 8.9 to 0.2 |

The last was also a stall, since one request could build 256 pages under the latch while every commit waited.

**The aim was missed:** the cost fell to 52-70%, and not to a third. What is left is flat. The largest rows are the lock table's one lookup for each page, the copy table and the store's admission, and each is mostly a cache miss on data that another core wrote last.
In `keys` a tenth is merging a page's ranges at its second grant, which goes through a temporary set and could be done in place. An edit still enters the core once for each message, and once when it is durable.

## Where an edit waits

Not for locks. In `keys` the fastest 90% of edits spent 0.01 ms on them, 1.8 in exchanges and 1.3 in the log. The slowest 1% spent 0.03, 14 and 9. An edit there is three exchanges, and each queues for a CPU as a view does:
edit p99 was 1.5 to 2.6 times view p99 in five runs. In `yard` the log is 1.15 ms of a typical edit's 2.0, with two forces of 0.35 ms. Waits of seconds at 80% busy were not seen, except once when another process had one of the server's two CPUs.

## What went wrong

The new code gave [a wrong answer](bugs/a-paused-certifier-passed-a-files-reader.md), which 300 seeds had missed and a later one found. The first commit also deleted the gate's line for openers, which was [a mistake](147-one-admission-control.md#what-two-cores-hid).

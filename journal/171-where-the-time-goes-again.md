# 171. Where the time goes, again

This follows [127](127-where-the-time-goes.md), with the same job, method and limits. The machine has 32 virtual Zen 3 cores, of which the server gets 8.

## After notices during the force, planned folding and pages that pass the cache by

One run each at 0339aacf, in the optimised build, with the trail on. The floor's figures, in brackets, are those of 127. No answer was wrong, and the host withheld at most 0.11 CPUs.

| | `yard` | `share` | `spatial` | `keys` | `tangle` | `roam` |
|---|---|---|---|---|---|---|
| Carried | Yes | Yes | Yes | Yes | Yes | No |
| **Edit, typical** | 2.1 (0.72) | 2.7 (0.69) | 3.1 (0.85) | 3.5 (0.79) | 3.3 (0.85) | 3.9 (0.93) |
| **Edit, p99** | 7.7 (1.3) | 15 (1.2) | 7.3 (1.4) | 8.0 (1.3) | 12 (1.5) | 377 (2.1) |
| View, p99 | 1.2 (0.38) | 3.3 (0.36) | 3.0 (0.47) | 2.4 (0.45) | 2.2 (0.43) | 361 (0.85) |
| Server CPU | 59 (28) | 89 (27) | 120 (56) | 117 (54) | 128 (60) | 155 (87) |
| The same, in 127's last table | 68 | 97 | 121 | 131 | 155 | 197 |
| Client CPU | 151 (63) | 256 (61) | 317 (101) | 374 (96) | 318 (99) | 305 (124) |
| Round trips | 0.50 (0.34) | 0.80 (0.34) | 1.39 (0.97) | 1.39 (0.97) | 1.17 (1.13) | 1.59 (1.88) |
| KB sent | 1.8 (1.5) | 2.6 (1.5) | 15 (8.4) | 13 (8.4) | 9.2 (3.9) | 27 (15) |
| **An edit's phases: typical, p99** | | | | | | |
| Late | 0.05, 0.31 | 0.06, 0.48 | 0.07, 0.72 | 0.07, 0.80 | 0.07, 0.84 | 0.09, 336 |
| Client | 0.18, 0.56 | 0.31, 0.95 | 0.33, 1.4 | 0.57, 1.4 | 0.37, 1.3 | 0.25, 2.6 |
| Exchanges | 0.54, 1.9 | 0.77, 3.2 | 1.1, 2.9 | 1.4, 3.5 | 1.3, 8.4 | 1.7, 45 |
| Locks | 0, 0 | 0, 0 | 0, 1.7 | 0, 1.5 | 0, 0.62 | 0, 1.4 |
| Callbacks | 0, 0.34 | 0, 0.57 | 0, 0.28 | 0, 0 | 0, 0 | 0, 5.4 |
| Log | 1.2, 6.4 | 1.4, 13 | 1.5, 4.3 | 1.3, 3.9 | 1.5, 4.2 | 1.4, 8.3 |
| **The slowest 1%, mean** | | | | | | |
| Late; client | 0.16; 0.25 | 0.51; 0.42 | 0.40; 0.82 | 0.39; 1.1 | 0.38; 1.5 | **397**; 1.5 |
| Exchanges; locks and callbacks; log | 1.3; 0.72; **8.1** | 2.7; 0.87; **14** | 2.4; 1.3; 3.5 | 5.4; 0.60; 2.7 | **9.6**; 0.26; 1.9 | 31; 0.94; 3.7 |
| **The machines, over the whole run** | | | | | | |
| Server's 8 CPUs: computing, kernel, idle | 0.94, 1.1, 5.8 | 1.6, 1.4, 4.8 | 2.1, 2.1, 3.7 | 2.0, 2.0, 3.8 | 2.4, 1.8, 3.4 | 3.1, 2.1, 2.5 |
| Of that: workers, log and indexer, cleaners | 1.2, 0.48, 0.16 | 2.0, 0.53, 0.27 | 3.3, 0.49, 0.21 | 3.2, 0.49, 0.21 | 3.2, 0.67, 0.25 | 4.5, 0.54, 0.25 |
| Disk: busy, %; MB written, and read, a second | 56; 257, 10 | 63; 273, 29 | 55; 179, 1 | 56; 180, 1 | 61; 181, 19 | 52; 277, 1 |

**`tangle` is at the edge.** In the default build, a few commits earlier, 25 s of it had a p99 of 35: most seconds were at 10 to 20, and three at 31 to 80.

**The tails of `yard` and `share` are worse than in 127,** where they were 5.0 and 8.0, and all of the difference is in the log phase. The [new pace of folding](182-planned-folding.md) was suspected, and is not the cause.
In three alternating pairs of 20 s in the default build, `yard`'s p99 was 14, 4.9 and 4.3 just before that change, and 5.1, 4.7 and 4.9 at 7dddc973. So slow seconds of the log come and go, and the disk is the likely cause.

## What stands in the way

**`roam` needs about 120 µs for its bursts of twice the load, and takes 155.** Between bursts its p99 is 10 to 18. This is one profile of it at 0.9 of peak, at fd0c9120 in the default build, on a disturbed host.

| µs of 200 | |
|---|---|
| Waking the client | 26 |
| The rest of the kernel: sending, receiving and waiting | 48 |
| TLS | 14 |
| Finding pages and their changes, following references, and selecting objects | 37 |
| Decoding, encoding, sessions and workers | 33 |
| Tracking copies, and notices | 19 |
| The core, the log, the indexer and the cleaners | 20 |

The rows overlap a little. The kernel and TLS alone take 88, and half of 0.4.0's cost is about 120. Waking a client is dear here because it is an interrupt between two virtual CPUs, which a server with a network card would not pay.
There is only [one send for each request](176-the-cost-of-an-exchange.md), and [fewer bytes cost more round trips](185-pages-that-pass-the-cache-by.md).

**`yard` above peak,** in the default build, one run of 10 s each:

| Commit | Load | Design checks | Done, % | Edit p99 | What binds |
|---|---|---|---|---|---|
| 3562e76c | 3 | Yes | 92 | Behind | A log phase of 12 ms, and a convoy at the hot page |
| 0ef1aca6 | 3 | Yes | 100 | 16 | |
| 772edf34 | 3.5 | Yes | 95 | 1,611 | It held 13 to 28 for six seconds. Forces take 5 to 30 ms once the checks' old versions pass about 1.7 GB |
| 3562e76c | 4 | No | 86 | Behind | The convoy |
| 772edf34 | 4 | No | 82 | Behind | The [window](190-a-window-of-updates.md), with 1.7 CPUs idle |
| e3620095 | 4 | No | 90 | Behind | CPU: 0.95 idle, at 56 µs |

With 10,000 clients at three times peak, 3562e76c did 84%, and 0882e428 did 87%, at 78 µs.

**A cluster** carried `share` for 20 s at af30de83, with a p99 of 11. It missed `spatial`, with a log phase of 7.3 ms and a convoy at its tree. Both later runs of `spatial` were disturbed.

## Traffic that nothing was tuned on

Two runs each at peak, at 0882e428 in the default build, with no wrong answer and a quiet host. The figures of 36d08ce0 are those of 127, from another sitting.

| | Carried | Edit p99 | Server CPU | That of 36d08ce0 | Client CPU | That of 36d08ce0 |
|---|---|---|---|---|---|---|
| `refit` | No; no | 107; 41 | 136; 128 | 180 | 308; 282 | 349 |
| `review` | Yes; yes | 8.1; 7.7 | 142; 138 | 208 | 329; 326 | 403 |

## Wrong guesses

- That the hot page had one queue for all its objects. It was [false turns](191-false-turns.md).
- That the pacing of forces made the log phase long at three times peak. It never engaged.
- That `tangle`'s one bad second was a table that doubled. It was the first wave of folding.

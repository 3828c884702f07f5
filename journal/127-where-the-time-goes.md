# 127. Where the time goes

The main job is an edit at peak: 2,000 clients, 30,000 views and 4,000 edits a second, on 20 million objects. That is a hundred and fiftieth of the design's 3 billion, and the standard size of the benchmarks.
Everything ran on one virtual machine of 32 EPYC cores, with the server on 8 and the clients on 24, so there is one "machine" of each kind and the tails are those of single requests.

```sh
bench/scripts/yardstick --where --floor --warmup 12 --seconds 10
```

**The limit** is measured, and not counted on paper. It is the floor: an ideal server and clients that get the same requests, and do only what no design avoids. That is TCP, AES-GCM, finding and copying objects,
checksums, one force of the log and writing pages, with no locks, versions or recovery. A single server of Strake forces twice, so its edits cannot reach the floor's wait.

The phases come from `last_waits()`. *Late* is the time until the edit began, behind its own workstation's earlier work. *Exchanges* is the network and the server's threads, queues included. *Log* runs from the append until the commit is visible.
*Client* is the rest, with any earlier attempts. The CPUs' states are the kernel's counts. Over loopback, "kernel" is mostly sending and delivering.

## Before the speed work

One run each at 96bc882e, in the default build. Waits are in ms, and CPU in µs a transaction. The limit is in brackets. No answer was wrong.

| | `yard` | `share` | `spatial`\* | `keys` | `tangle` | `roam` |
|---|---|---|---|---|---|---|
| Done, % | 100 | 100 | 100 | 100 | 88 | 97 |
| **Edit, typical** | 2.6 (0.72) | 3.8 (0.69) | 5.5 (0.85) | 5.1 (0.79) | 2,047 (0.85) | 1,711 (0.93) |
| **Edit, p99** | 6.3 (1.3) | 15 (1.2) | 22 (1.4) | 18 (1.3) | Behind (1.5) | Behind (2.1) |
| View, p99 | 1.4 (0.38) | 4.3 (0.36) | 9.7 (0.47) | 6.2 (0.45) | Behind (0.43) | Behind (0.85) |
| Server CPU | 95 (28) | 157 (27) | 180 (56) | 183 (54) | 233 (60) | 213 (87) |
| Client CPU | 213 (63) | 393 (61) | 416 (101) | 479 (96) | 380 (99) | 321 (124) |
| Round trips | 0.51 (0.34) | 1.28 (0.34) | 1.40 (0.97) | 1.39 (0.97) | 1.43 (1.13) | 1.58 (1.88) |
| KB sent | 1.8 (1.5) | 3.3 (1.5) | 18 (8.4) | 13 (8.4) | 11 (3.9) | 29 (15) |
| **An edit's phases: typical, p99** | | | | | | |
| Late | 0.06, 0.61 | 0.09, 1.3 | 0.09, 3.0 | 0.09, 2.2 | 1,745, 4,027 | 1,544, 4,027 |
| Client | 0.27, 0.82 | 0.47, 1.3 | 0.38, 2.8 | 0.67, 1.8 | 0.43, 67 | 0.27, 62 |
| Exchanges | 0.62, 2.2 | 1.2, 5.0 | 1.7, 10 | 2.2, 9.2 | 69, 84 | 62, 75 |
| Locks | 0, 0 | 0, 0 | 0, 5.6 | 0, 2.6 | 0, 11 | 0, 1.4 |
| Callbacks | 0, 0.41 | 0, 0.42 | 0, 0 | 0, 0 | 0, 0 | 0, 50 |
| Log | 1.4, 4.3 | 1.9, 10 | 2.8, 12 | 1.7, 8.7 | 5.1, 26 | 1.6, 11 |
| **The fastest 90% of edits, mean** | | | | | | |
| Late; client | 0.09; 0.29 | 0.16; 0.50 | 0.20; 0.46 | 0.19; 0.72 | 1,612; 1.4 | 1,423; 1.3 |
| Exchanges; locks and callbacks; log | 0.64; 0.01; 1.5 | 1.2; 0.01; 1.9 | 1.8; 0.14; 2.9 | 2.3; 0.08; 1.9 | 68; 0.37; 6.7 | 60; 1.6; 2.1 |
| **The slowest 1%, mean** | | | | | | |
| Late; client | 0.30; 0.46 | 0.84; 0.71 | 2.7; 2.0 | 1.7; 1.0 | 4,253; 1.9 | 4,325; 1.8 |
| Exchanges; locks and callbacks; log | 2.0; 0.95; **4.2** | 3.9; 0.14; **14** | 6.3; 3.9; **11** | 6.7; 0.59; **15** | 71; 0.68; 8.1 | 59; 1.4; 2.3 |
| **The machines, over the whole run** | | | | | | |
| Server's 8 CPUs: computing, kernel, idle | 1.8, 1.4, 4.4 | 3.2, 2.0, 2.4 | 3.7, 2.4, 1.5 | 3.8, 2.5, 1.5 | 5.0, 2.1, 0.87 | 4.7, 2.4, 0.88 |
| Of that: workers, log, indexer, cleaners | 2.2, 0.31, 0.24, 0.16 | 4.2, 0.28, 0.30, 0.30 | 5.1, 0.28, 0.32, 0.25 | 5.3, 0.30, 0.22, 0.21 | 5.7, 0.29, 0.42, 0.42 | 6.2, 0.31, 0.27, 0.20 |
| Clients' 24 CPUs: computing, kernel, idle | 4.9, 2.5, 16 | 9.7, 3.4, 10 | 10, 3.7, 9.2 | 13, 3.3, 7.1 | 9.2, 2.4, 12 | 7.8, 2.7, 13 |
| Disk: busy, %; MB written a second | 58; 197 | 61; 283 | 55; 231 | 56; 172 | 52; 160 | 58; 278 |
| CPUs that the host withheld | 0.56 | 0.67 | 1.2 | 0.60 | 0.01 | 0.01 |

\* The host withheld over one CPU, so these waits say little. No commit waited for room.

**Why the last were last.**

- In `tangle` and `roam` the server was busy. Seven CPUs were full, and the eighth, which is kept for the log, was 70% idle. The slowest edits did the same work as the rest, behind a longer queue. The cure is less to do for each request.
- In the other four the slowest edits waited for the log: about half or more of their time. Reruns explain almost none, but in `spatial`. These runs do not tell the disk's share of that wait from the indexer's.
- Locks and callbacks are under 3% of the fastest 90%'s time everywhere. So more rules against contention would gain nothing.

## After live pages, narrow copies and the cheaper core

One run each at 9ff33c00, in the [optimised build](128-the-optimised-build.md), on another machine of the same kind. The limits are those above, and were not run again. No answer was wrong, and the host withheld at most 0.23 CPUs.

| | `yard` | `share` | `spatial` | `keys` | `tangle` | `roam` |
|---|---|---|---|---|---|---|
| Carried; done, % | Yes | Yes | Yes | Yes | No; 100 | No; 98 |
| **Edit, typical** | 2.2 (0.72) | 2.9 (0.69) | 3.2 (0.85) | 3.9 (0.79) | 6.3 (0.85) | 218 (0.93) |
| **Edit, p99** | 5.0 (1.3) | 8.0 (1.2) | 9.2 (1.4) | 10 (1.3) | 344 (1.5) | 1,342 (2.1) |
| View, p99 | 1.3 (0.38) | 3.4 (0.36) | 3.2 (0.47) | 2.8 (0.45) | 147 (0.43) | 1,309 (0.85) |
| Server CPU | 68 (28) | 97 (27) | 121 (56) | 131 (54) | 155 (60) | 197 (87) |
| Client CPU | 169 (63) | 265 (61) | 321 (101) | 396 (96) | 339 (99) | 313 (124) |
| Round trips | 0.51 (0.34) | 0.72 (0.34) | 1.38 (0.97) | 1.39 (0.97) | 1.19 (1.13) | 1.58 (1.88) |
| KB sent | 1.8 (1.5) | 2.5 (1.5) | 15 (8.4) | 13 (8.4) | 10 (3.9) | 28 (15) |
| **An edit's phases: typical, p99** | | | | | | |
| Late | 0.06, 0.36 | 0.06, 0.59 | 0.07, 0.88 | 0.08, 1.0 | 0.08, 151 | 151, 1,275 |
| Client | 0.20, 0.61 | 0.33, 0.97 | 0.31, 1.4 | 0.57, 1.5 | 0.38, 19 | 0.23, 60 |
| Exchanges | 0.57, 2.0 | 0.77, 3.4 | 1.0, 3.1 | 1.6, 4.3 | 1.6, 42 | 53, 78 |
| Locks | 0, 0 | 0, 0 | 0, 2.7 | 0, 1.9 | 0, 105 | 0, 12 |
| Callbacks | 0, 0.48 | 0, 0.72 | 0, 0.26 | 0, 0 | 0, 0 | 0, 48 |
| Log | 1.3, 3.1 | 1.6, 5.0 | 1.6, 5.1 | 1.5, 5.1 | 3.8, 138 | 3.3, 29 |
| **The fastest 90% of edits, mean** | | | | | | |
| Late; client | 0.07; 0.21 | 0.09; 0.35 | 0.12; 0.35 | 0.14; 0.61 | 0.20; 0.44 | 192; 1.8 |
| Exchanges; locks and callbacks; log | 0.58; 0.01; 1.3 | 0.78; 0.03; 1.6 | 1.0; 0.04; 1.7 | 1.6; 0.03; 1.5 | 1.8; 0.14; 4.8 | 44; 2.4; 5.6 |
| **The slowest 1%, mean** | | | | | | |
| Late; client | 0.24; 0.32 | 0.42; 0.73 | 0.39; 0.76 | 0.41; 1.2 | 202; 67 | 1,425; 2.3 |
| Exchanges; locks and callbacks; log | 2.0; 1.1; 2.8 | 4.3; 0.49; 4.7 | 3.1; 2.1; 4.6 | 5.2; 2.0; 5.6 | 26; **142**; 45 | 54; 2.9; 7.2 |
| **The machines, over the whole run** | | | | | | |
| Server's 8 CPUs: computing, kernel, idle | 1.1, 1.3, 5.5 | 1.8, 1.5, 4.5 | 2.1, 2.0, 3.7 | 2.5, 2.1, 3.3 | 3.3, 1.9, 2.5 | 4.3, 2.4, 1.2 |
| Of that: workers, log and indexer, cleaners | 1.4, 0.56, 0.14 | 2.0, 0.70, 0.27 | 3.1, 0.69, 0.20 | 3.5, 0.58, 0.22 | 3.7, 1.1, 0.37 | 5.6, 0.68, 0.31 |
| Clients' 24 CPUs: computing, kernel, idle | 3.9, 1.8, 18 | 6.8, 2.2, 15 | 7.4, 3.4, 13 | 10, 3.2, 10 | 8.5, 3.0, 12 | 7.6, 2.9, 13 |
| Disk: busy, %; MB written a second | 57; 176 | 64; 280 | 56; 180 | 55; 176 | 62; 194 | 56; 310 |

**What stands in the way now.**

- **`tangle` waits, and no longer computes.** Its server has 2.5 CPUs idle. But the two threads that force and index use 1.1 CPUs, and the log phase's p99 is 138 ms. Commits hold their locks meanwhile, so others queue and are rerun.
  The likely cause is that indexing and posting notices are one serial stage, which falls behind in spells. That has not been traced. [Sharing a group among threads](136-indexing-and-folding.md) lost as it was built.
- **`roam` is still short of CPU,** and has gained least. It is sent nearly twice what it lacks, and 1.2 CPUs idle while it queues, 0.7 of them kept for the log.
- **The kernel is now 35 to 54% of the server's CPU.** In `yard` it alone takes 39 µs, and half of 0.4.0's whole cost is 41. In an earlier profile, sending was a fifth of all samples, and over half of that was waking the client, which only loopback charges to the server.
  So halving `yard` needs fewer messages and fewer forces, and not only faster code.

## Traffic that nothing was tuned on

One pair each at peak, 36d08ce0 and then f64ba0d1, both in the default build with the same benchmark. No answer was wrong. † marks a run in which the host withheld over one CPU, whose waits say little.

| | Carried | Edit p99 | Server CPU | Client CPU |
|---|---|---|---|---|
| `refit` | No; no | 302; 285† | 180; 148 | 349; 326 |
| `review` | No; no | 1,242†; 111† | 208; 174 | 403; 406 |
| `yard`, to compare | Yes; yes | 9.2†; 4.9 | 93; 64 | 211; 165 |

So the server saves about a sixth on the two [new profiles](167-two-profiles-kept-for-judging.md), and neither has been seen carried.

## A cluster

`bench/scripts/failover` at ef059e16, in the default build, once. The primary had 8 cores, each standby 3 and the clients 18. Nothing failed, and no answer was wrong.

| | Result |
|---|---|
| `yard` at peak for 30 s | Carried: edits 4.7 ms typical and 14 at p99, with no standby dropped |
| `spatial` likewise | Not carried: 10 and 772 |
| Two switchovers | Gaps of 84 and 79 ms, and normal waits after 2.5 s |
| A frozen standby | A gap of 271 ms, and normal waits after 0.5 s |
| Ten kills of the primary | Gaps of 972 to 995 ms. Waits were normal after 9.4 and 5.6 s the first two times, and after 2.3 to 3.6 s the rest |

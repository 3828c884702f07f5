# 299. Where the time goes, before the speed work

This follows [171](171-where-the-time-goes-again.md), with the same job and method. It is d127e40f in the default build, at full size and peak: 20 million objects, 2,000 clients, and 31,000 transactions a second, of which 4,000 are edits.
The machine is a quiet 32-core virtual machine (AMD EPYC), and the server has 8 of the cores. Each column is one run on a newly loaded model. No answer was wrong, no transaction failed, and the host withheld at most 0.16 CPUs over a run.

```sh
bench/scripts/yardstick --where --floor --warmup 20 --seconds 45 --seed 1 yard   # and --seed 2
bench/scripts/yardstick --where --floor --seconds 70 --seed 1 roam
bench/scripts/yardstick --where --warmup 20 --seconds 120 --seed 1 share
bench/scripts/yardstick --where --seconds 40 --seed 1 morning
bench/scripts/capped_disk --writes 500 --mb 200 --count device --warmup 20 --seconds 90 --seed 1 --out FILE
```

**The limit,** in brackets, is [the floor](../docs/benchmarks.md#the-floor), run straight afterwards on the same machine with the same traffic. It does only what no design avoids: TCP, AES-GCM, gathering objects, checksums, one forced log write, applying redo and writing pages.
It was not run for the other columns. The capped disk's limit is counted instead: the log's 80 MB a second is 40% of the allowance, and at 500 writes a second a commit's two forces need 4 ms or more.

Waits are in ms, and CPU in µs a transaction. The second `yard` and the capped disk ran at a023207d, which only adds a profile, and on another machine of the same kind.

| | `yard`, seed 1 | `yard`, seed 2 | `share` | `roam` | `morning` | `yard`, capped disk |
|---|---|---|---|---|---|---|
| Carried | No | Yes | No | No | Yes | No |
| **Edit, typical** | 3.3 (0.62) | 2.2 | 3.0 | 5.0 (0.90) | 2.8 | 21 |
| **Edit, p99** | 24 (1.1) | 5.5 | 24 | 1,476 (2.0) | 7.2 | 277 |
| The longest edit | 90 (7.9) | 78 | 285 | 2,725 (7.8) | 40 | 5,979 |
| The median second's p99 | 18 (1.1) | 4.6 | 6.7 | 10 (1.5) | 6.1 | 73 |
| Seconds with a p99 over 20 | 19 of 45 | 0 of 45 | 9 of 120 | 18 of 70 | 0 of 40 | 90 of 90 |
| View, p99 | 1.6 (0.34) | 1.3 | 4.2 | 1,476 (0.82) | 1.8 | 99 |
| Server CPU | 64 (26) | 67 | 121 | 168 (84) | 128 | 65 |
| Client CPU | 167 (57) | 161 | 297 | 316 (120) | 272 | 182 |
| Round trips | 0.44 (0.34) | 0.43 | 0.88 | 1.59 (1.88) | 1.36 | 0.45 |
| KB sent | 1.8 (1.4) | 1.8 | 3.2 | 26 (15) | 10 | 1.8 |
| **An edit's phases: typical, p99** | | | | | | |
| Late | 0.05, 0.57 | 0.05, 0.38 | 0.06, 0.79 | 0.12, 1,443 | 0.06, 0.57 | 0.06, 99 |
| Client | 0.20, 0.64 | 0.20, 0.62 | 0.36, 1.1 | 0.28, 2.7 | 0.29, 0.82 | 0.23, 0.75 |
| Exchanges | 0.72, 2.9 | 0.59, 1.9 | 0.92, 5.4 | 2.6, 54 | 0.93, 4.1 | 1.7, 11 |
| Locks | 0, 0 | 0, 0 | 0, 0 | 0, 1.7 | 0, 0 | 0, 73 |
| Callbacks | 0, 0.38 | 0, 0.37 | 0, 0.82 | 0, 0.75 | 0, 0.52 | 0, 0.47 |
| Log | 2.2, 22 | 1.3, 3.7 | 1.5, 15 | 1.6, 9.4 | 1.3, 4.2 | 17, 105 |
| **The fastest 90%, mean** | | | | | | |
| Late; client | 0.09; 0.23 | 0.07; 0.22 | 0.11; 0.39 | 76; 0.57 | 0.09; 0.31 | 0.77; 0.26 |
| Exchanges; locks and callbacks; log | 0.78; 0.02; 2.6 | 0.60; 0.01; 1.3 | 0.91; 0.05; 1.5 | 12; 0.09; 2.2 | 0.94; 0.02; 1.3 | 2.0; 0.45; 21 |
| **The slowest 1%, mean** | | | | | | |
| Late; client | 1.2; 0.26 | 0.30; 0.33 | 4.6; 0.59 | **1,628**; 1.2 | 0.42; 0.47 | **721**; 19 |
| Exchanges; locks and callbacks; log | 2.4; 1.1; **26** | 1.7; 0.73; **4.3** | 9.2; 1.9; **34** | 41; 0.15; 3.6 | **4.3**; 0.38; 3.3 | 6.0; **282**; 54 |
| **The machines, over the whole run** | | | | | | |
| Server's 8 CPUs: computing, kernel, idle | 1.1, 1.1, 5.6 (0.23, 0.87, 6.9) | 1.1, 1.2, 5.5 | 2.3, 1.7, 3.6 | 3.6, 2.2, 2.0 (0.86, 2.0, 4.8) | 2.0, 1.8, 3.9 | |
| Of that: workers, log and indexer, cleaners, scans | 1.4, 0.32, 0.20, 0.24 | 1.3, 0.50, 0.22, 0.25 | 2.6, 0.55, 0.44, 0.52 | 5.0, 0.54, 0.24, 0 | 3.0, 0.48, 0.16, 0.16 | |
| Clients' 24 CPUs: computing, kernel, idle | 3.9, 1.6, 18 | 3.8, 1.7, 18 | 7.6, 2.5, 13 | 7.8, 3.3, 13 | 5.5, 2.8, 15 | |
| Disk: busy, %; MB written, and read, a second | 58; 224, 37 (42; 132, 0) | 60; 269, 35 | 77; 312, 112 | 50; 244, 8 (39; 136, 0) | 56; 237, 15 | 194 written, of 200 |

Over loopback, sending is the kernel's time. *Late* is the wait for a client's earlier transactions to end.

## Why the slowest were slow

- **`yard` and `share` wait for the disk.** The CPUs are half idle or more, and the log's phase is most of the slowest edits' time. Strake writes twice the floor's bytes in `yard`, and in `share` 185 MB of pages a second for 87 of log.
  The first `yard` ran just after the build, and was slow for its first 30 s (the median second's p99 was 21, and then 6.4). Release 0.5.0 (b8e81d88), run next on that machine, took 2.4 and 5.4, and the second run of the new code 2.2 and 5.5.
  So a slow spell of the virtual disk is the likely cause, but one run of each does not prove it. An earlier run of d127e40f had stalled for 10 s. That did not recur: the longest gap between commits in this table is 101 ms.
- **`share` also drifts.** In its four half minutes the server took 100, 121, 127 and 139 µs a transaction, and received 0.82, 0.90, 1.00 and 1.09 messages.
- **`roam` is short of CPU.** Its bursts offer 62,000 transactions a second, which leaves 129 µs each on 8 cores. In another run the server did 41,000 to 47,000, with its CPUs 2% idle, and the queue grew by 0.4 s each second.
  A profile of a burst is flat: Strake's own code 41%, the kernel 39% (13 of them waking clients), TLS 10%, and libc and the allocator 9%. No function of Strake's has 2%. The floor's 84 µs would carry the bursts.
- **On the capped disk, commits queue behind folding.** Strake writes 1.9 to 2.5 bytes for each byte of log. Once that reached the 200 MB a second, forces fell from about 60 a second to 35, locks were held through the longer waits, and for 15 s the p99 was 0.3 to 3.8 s.
- **`morning` has no tail.** Each second's p99 is 8 to 10 while clients connect, and 5 to 7 afterwards, except for one second of 13.

So `roam` needs less work for each fetch, `share` needs its drift ended, and the rest need fewer bytes at the disk, with commits first.

## Runs that were set aside

One run of `roam` met a host that withheld 4.9 CPUs. It took 207 µs a transaction, fell 17 s behind during the warm-up, and left 22,835 transactions failed or unfinished. A second quiet one, of 42 s, took 175 µs, with a p99 of 1,778.

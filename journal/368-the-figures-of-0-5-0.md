# 368. The figures of 0.5.0, and its targets

The manual gave these for commit 69f236e7, built by `scripts/build-release`. [Entry 369](369-where-the-time-goes-after-the-speed-work.md) has later ones. Waits are in ms, and † marks a run in which the host withheld over one CPU.

## At peak

Each profile ran three times for 60 s, and `roam` twice. Single figures are the worst run's. Round trips, KB and CPU are for one transaction.

| | Runs carried | Edit p99, each run | Edit p50 | View p99 | Round trips | KB sent / lacked | Edits rerun, % | Server µs | Client µs |
|---|---|---|---|---|---|---|---|---|---|
| `yard` | 2 of 3 | 19.9, **24**, 5.8 | 2.7 | 1.4 | 0.45 | 1.8 / 1.5 | 0.02 | 64 | 160 |
| `share` | 0 of 3 | **66**, 37, 26† | 4.3 | 5.1 | 0.82 | 2.9 / 1.5 | 0.07 | 109 | 287 |
| `spatial` | 2 of 3 | 7.2, **28**, 7.0 | 3.9 | 3.2 | 1.43 | 15 / 11 | 1.9 | 118 | 318 |
| `keys` | 3 of 3 | 10, **19.9**†, 8.4 | 5.1 | 4.9 | 1.41 | 13 / 8.7 | 0.19 | 138 | 426 |
| `tangle` | 3 of 3 | 7.0, **7.2**, 6.8 | 3.2 | 1.6 | 1.16 | 9.2 / 4.4 | 0.52 | 123 | 288 |
| `roam` | 0 of 2 | **1,141**, 973 | 4.5 | 1,141 | 1.59 | 26 / 15 | 1.3 | 162 | 313 |

Every run did all of its work, and nothing failed. `roam` falls behind for five or six seconds at each burst of twice the load, for lack of CPU.
`yard`, `share` and `spatial` miss in spells of 20 s or more, in which edits slow down and most views do not. Commits seem to wait for the log, and the cause is not known.

### Beside 0.4.0 and the floor

The three took turns. CPU is the median, in µs for one transaction. 0.4.0 has no optimised build. Its runs lasted 15 s and the floor's 8 s, so they met fewer slow spells.

| | Server CPU | 0.4.0 | Floor | Client CPU | 0.4.0 | Floor | Edit p99 of 0.4.0 | The floor's worst p50 / p99 |
|---|---|---|---|---|---|---|---|---|
| `yard` | 63 | 80 | 26 | 160 | 176 | 60 | 3.9, 19, 58† | 0.85 / 2.0 |
| `share` | 107 | 164 | 28 | 282 | 400 | 67 | 11, 19, 23† | 0.75 / 1.3 |
| `spatial` | 118 | 172 | 52 | 310 | 394 | 95 | 11, 50, 15 | 0.82 / 1.4 |
| `keys` | 127 | 176 | 51 | 398 | 467 | 92 | 19, 18, 14 | 0.77 / 1.3 |
| `tangle` | 118 | 234 | 61 | 276 | 377 | 99 | Did 81-88% of the work | 0.97 / 1.7 |
| `roam` | 157 | 244 | 94 | 304 | 331 | 135 | Did 82-84% | 1.1 / 2.8 |

## A cluster

`bench/scripts/failover` runs three members and an archive on the one machine, at peak. Their forces are simulated, at 0.35 ms. No standby was dropped in these two runs of 30 s:

| | `yard` | `share` | `spatial` |
|---|---|---|---|
| Edit p99 | 40†, 27 | 19†, 12 | 529†, 13 |

## Targets

None of those that were measured is met in full.

| | Target, at peak unless stated | Result |
|---|---|---|
| T1 | In `yard` and `storm`: edit p99 within 5, p99.9 within 50, none over 1 s, under 1% rerun | **Missed** for p99. In `yard`, p99.9 is at most 40 and the longest edit 80. `storm` was not run |
| T2 | There, p99 within twice the floor's for cached views, 2 for other views and 20 for hot edits | **Missed** for cached views (0.52, against the floor's 0.15 to 0.30) and hot edits (24). Met for other views (1.7) |
| T3 | For five minutes, two thirds of the floor's load and ten times the best peer's, in `yard`, `storm` and `roam` | **Missed.** `yard` carries ten times the best peer's load only in short runs without design checks |
| T14 | `roam` is carried, with at most 2 round trips and 25 KB | **Missed,** except for round trips |
| T18 | On separate machines, a cluster adds at most a round trip and 2 ms to edit p99 | **Missed** |
| T19 | Commits pause at most 1.5 s if the primary fails, 0.3 to 1 s for a standby, and 0.2 s for a switchover. Waits are normal within 5 s | **Missed** for the waits, and for one switchover of 0.27 s. The primary's pause is met, and a standby's was at most 0.41 s |
| T21 | With a cache on disk, a far tool opens 100 MB in 2 s | **Missed** by a scan, at [2.1 to 8.6 s](229-the-new-calls-in-each-language.md#finds). Met by a prefetch, at 0.7 s |
| T22 | In `yard`, edit p50 within 1.3 times the floor's, and p99 and CPU within 1.5. In `roam`, 1.5 to 2 | **Missed.** `yard` takes 4 times for p50, and 2.4 times the server's CPU |
| T23 | `share` is carried at twice peak, with at most 1.5 round trips, 2% rerun, and three times the bytes lacked plus 1 KB | **Missed** for load. The rest is met |
| T24 | `spatial`, `keys` and `tangle` are carried, with under 5% rerun and the same bound on bytes | **Missed** in one run of `spatial`. The rest is met |
| T28 | Half of 0.4.0's server CPU and three quarters of its client CPU. Every profile carried in three runs of three, four of them at 1.25, and `yard` at 4 | **Missed.** Server CPU is 0.50 to 0.79 of 0.4.0's, and client CPU 0.70 to 0.92. Only `keys` and `tangle` carry their loads |
| T31 | A cluster with an archive carries `yard`, `share` and `spatial` for 60 s, and T19 holds | **Missed** |

### Not measured at this commit

| | Target |
|---|---|
| T4 | A 20-minute check among open transactions at most doubles edit p99 |
| T5‡ | A design check reads 5 million objects a second, and half that at peak |
| T6‡ | Ten minutes on a disk of 500 writes and 200 MB a second |
| T7 | A silent client delays a writer by at most 1 s, or 10 s if it holds a lock |
| T8‡ | A commit within 5 s of a restart, and usual waits within 30 s |
| T9‡ | T1 with 32 GB of data in 4 GiB |
| T10‡ | 10,000 clients at three times peak; up to 999 client machines |
| T11 | In overload, 80% of the best throughput, and recovery within 10 s |
| T12‡ | After 30 minutes, disk use within 1.5 times the data, and 2 bytes written for each of log |
| T13‡ | Cached reads within 50 ns; 2 million objects loaded and 500,000 locks granted a second |
| T15 | A cold client 30 ms away follows 60 links in 6 round trips, and looks up 200 keys in 4 |
| T16 | 300 edits a second of one object, with p99 within 20 |
| T17 | Far clients add at most half to the others' edit p99. Waits recover within 3 s of a freeze |
| T20‡ | A new member copies 200 MB/s, and edit p99 at most doubles |
| T25 | An archive on the same disk adds at most 30% to edit p50 |
| T26 | One object takes 70% of one write for each round trip and force |
| T27‡ | T1 and T8 at 3 billion objects, and copies at half the speed of `cp` |
| T29‡ | No serial stage but the log takes over a third of a CPU, and 8 cores carry 1.8 times what 4 do |
| T30‡ | Every profile recovers within 10 s of a pause, and is carried with a tenth of its clients 30 ms away |
| T32‡ | One connection binds 200,000 random keys a second, and 10,000 clients are back within 5 s of a restart |

‡ Missed, at least in part, when [last measured](230-measuring-the-release-again.md#not-measured).

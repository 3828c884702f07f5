# 369. Where the time goes, after the speed work

This follows [299](299-where-the-time-goes-before-the-speed-work.md), with the same job, machine and method. It is afa240c0 in the default build, at full size and peak. Each column is one run with seed 1, on a newly loaded model.
No answer was wrong, all the work was done, and the host withheld at most 0.03 CPUs over a run.

```sh
bench/scripts/yardstick --where --seconds 120 --seed 1 --warmup 20 yard   # 15 for spatial, keys and tangle, and 30 for roam
bench/scripts/yardstick --where --seconds 600 --seed 1 --warmup 20 --patience 800 share
bench/scripts/capped_disk --writes 500 --mb 200 --count device --warmup 20 --seconds 120
```

**The limit,** in brackets, is the floor as 299 measured it, on another machine of the same kind. It was not run again. Waits are in ms, and CPU in µs a transaction.

| | `yard` | `share`, 600 s | `spatial` | `keys` | `tangle` | `roam` | `yard`, capped disk |
|---|---|---|---|---|---|---|---|
| Carried | Yes | No | Yes | Yes | Yes | No | No |
| **Edit, typical** | 2.3 (0.62) | 2.8 | 2.9 | 3.9 | 3.2 | 4.2 (0.90) | 12 |
| **Edit, p99** | 11 (1.1) | 25 | 7.2 | 9.2 | 7.6 | 1,074 (2.0) | 51 |
| The same, in 299 | 24 and 5.5, in 45 s | 24, in 120 s | | | | 1,476 | 277 |
| The longest edit | 90 | 195 | 48 | 58 | 83 | 1,982 | 191 |
| The median second's p99 | 4.9 | 6.3 | 7.0 | 8.7 | 7.0 | 11 | 35 |
| Seconds with a p99 over 20 | 3 | 50 | 0 | 0 | 1 | 25 | 102 |
| Server CPU | 67 (26) | 106 | 123 | 132 | 128 | 164 (84) | 60 |
| **An edit's phases: typical, p99** | | | | | | | |
| Late | 0.05, 0.36 | 0.06, 0.61 | 0.06, 0.69 | 0.07, 1.0 | 0.06, 0.70 | 0.09, 1,040 | 0.05, 10 |
| Client | 0.21, 0.66 | 0.34, 1.0 | 0.34, 1.4 | 0.64, 1.7 | 0.35, 1.2 | 0.28, 2.0 | 0.20, 0.64 |
| Exchanges | 0.61, 2.0 | 0.79, 3.7 | 1.0, 2.8 | 1.6, 3.8 | 1.2, 3.1 | 1.9, 48 | 1.2, 4.3 |
| Locks' p99; callbacks' p99 | 0; 0.38 | 0; 0.69 | 1.8; 0 | 1.7; 0 | 0.59; 0 | 1.3; 0.74 | 6.8; 0.39 |
| Log | 1.3, 9.2 | 1.4, 20 | 1.3, 4.1 | 1.4, 4.5 | 1.4, 4.6 | 1.5, 8.7 | 10, 47 |
| **The slowest 1%, mean** | | | | | | | |
| Late; client | 0.53; 0.24 | 2.5; 0.51 | 0.39; 0.83 | 0.54; 1.4 | 0.51; 0.71 | **1,198**; 1.1 | 4.6; 0.55 |
| Exchanges; locks and callbacks; log | 1.5; 0.70; **15** | 4.0; 1.7; **36** | 3.0; 1.4; **3.7** | **6.2**; 0.78; 3.7 | 3.6; 0.75; **6.6** | 37; 0.17; 3.8 | 3.5; 4.1; **45** |
| **The machine, over the whole run** | | | | | | | |
| Server's 8 CPUs: computing, kernel, idle | 1.2, 1.2, 5.5 | 2.1, 1.5, 4.2 | 2.1, 2.0, 3.6 | 2.4, 2.1, 3.3 | 2.5, 1.8, 3.4 | 3.4, 2.1, 2.2 | |
| Disk: busy, %; MB written, and read, a second | 61; 227, 48 | 69; 289, 84 | 58; 184, 28 | 60; 190, 29 | 64; 200, 41 | 49; 205, 5 | 180 written |

| `share`, minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| Server CPU | 97 | 110 | 116 | 108 | 107 | 105 | 107 | 104 | 105 | 103 |
| The median second's p99 | 6.2 | 6.6 | 7.0 | 6.4 | 6.0 | 6.0 | 6.3 | 5.9 | 6.2 | 5.9 |

An earlier ten minutes of `share`, at 31f03026 on a host that withheld CPUs, had a p99 of 235 and one wait of 9 s. Three faults of the new code were mended after it (journal [330](330-commits-go-first.md) and [341](341-huge-pages-that-last.md)).

## What was reached

| Aim | Result |
|---|---|
| `share`'s last minute within 15% of its second, in CPU | Met: 103 against 110 ([320](320-copies-that-collected-other-peoples-objects.md)) |
| The capped disk: p99 under 100, and no edit over 1 s | Met, in runs of 120 and 135 s ([330](330-commits-go-first.md)). It was not run for ten minutes |
| Clients that open their blocks while others edit | From 235-377 to 12-17, in a profile of our own ([360](360-large-views-wait-for-spare-time.md)) |
| A cluster of three carries `yard` for 120 s | Met once, narrowly: 5.5 / 18.4, at 1ef26b30 with a trial change to the heap |
| All six carried, three times for 120 s | **Missed.** Four were carried, in the one run that this table has |
| `share` carried for ten minutes | **Missed,** at 25 |
| Edits that replace objects and their keys | **Missed** in a profile of our own, which is far harsher than the traffic that was described ([350](350-edits-that-replace-keys.md)) |
| Twice the floor | **Missed,** but for `roam`'s CPU. `yard` takes 2.6 times its CPU, and ten times its p99 |

`storm`, `stall` and `morning` are not in this table.

## What stands in the way

- **`share` and `yard`: the disk's slow spells.** They come about every 35 s, and the slowest 1% then spend three quarters or more of their time on the log, with half of the CPUs idle. Giving way shortens a spell's waits, and does not prevent it.
  That would take fewer bytes, and folding writes twice the log's bytes in `share` because its backlog cannot be longer in 8 GiB ([331](331-where-the-bytes-go.md)).
- **`roam`: CPU.** Its bursts are served at 47,000 to 51,000 a second, of 62,000, with no CPU idle. The kernel and TLS take 82 of the 129 µs that a transaction may, and no function of Strake's has 2% ([340](340-roams-bursts.md)).
- **Keys: round trips.** `bind` must say at once that a key is taken, so each key that cannot be cached takes an exchange. The server answers about 95,000 a second, and `reissue` needs 280,000.
- **A cluster: its log phase,** which is 4.2 ms for a typical edit where forces take 0.35. It was not traced.

## Tests of these changes

Two independent tests by models found nine bugs, eight of them caused by changes since d127e40f. Two of those overwrote a colleague's change (XA2 and XA7). All eight are fixed, and the finders' scripts pass.
The ninth, XA6, is open in part. A seed found [XC1](bugs/XC1-a-copy-leaves-out-the-oldest-trail.md), which is open. The changes to indexes held through 1.3 million checked commits, and those to the cache through 74 seeds of two loads.

- **No independent test has tried** the fixes of XA1 to XA3, XA5, XA7, XB1 and XB2 beyond their scripts, or 33c84048, 864e7011, 3d4343a4, 53c4cd0d, 282273f4, aeef514f and 08cdde66. The changes to the store have had no power cut outside the simulator.
- **Looser than before:** the seeds' checker of claims does not know when a claim was let go ([310](310-a-claim-that-is-let-go.md)). `ended_check_outs_test` was judged looser too, and was changed again after that.
- **Nobody else has read** the changes to the tests of `PacedLog`, `StoredTrail`, `MembersTrails` and `RestoredAccounts`, the removal of `FoldingGivesWayOnASaturatedDisk…`, or the three tests that now run `adopt --current`.
- `Cluster.sleeping_client` passes once any switchover is quicker than a read lease, so it is a timed test, and belongs in the simulator.
- Most new tests with real processes were shaken from 1 to 36 times, and not 100.

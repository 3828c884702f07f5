# Measuring the release

**The problem.** The page on performance mixed a dozen commits. It was to measure one, three times for each case.

**What was run.** Far less. 9ff28e8a had nine minutes of runs: `yard` three times, and the other five profiles, `storm`, far clients and two loads without checks once each.
[The page](../docs/performance.md) has all of them. The measurements stopped during the run at three times peak, before the cluster, the archive and the rest. No version took turns with another.
Link-time optimisation was to be tried too, and was not.

- **`keys` collapsed:** 32.5% done at 646 µs of server CPU a transaction, with 325,368 failed or unfinished. fafe0c3 did all of it at 186-196 µs, below.
  This run had 20 s of warm-up where those had 5, so it may be a regression or something that only a longer run reaches. The cause was not looked for.
- **`yard`'s edit p99 was 4.7-5.6 ms,** against a7de127's 3.8-4.3. The warm-up and the host differ here too.
- **A first set of the peers' runs was spoilt.** The host withheld 4 to 6 CPUs during all 13 of Valkey's, and it carried not even 0.1 of peak. Four of PostgreSQL's lost 1 to 3 CPUs.
  Its five undisturbed runs, of 10 s, agree with the second set, which is the one [published](../docs/peers.md): it carried 0.3, and not 0.4.

The rest of this entry is what the two pages said before, for the cases that were not run again.

| Set-up | Hardware | Runs |
|---|---|---|
| **One** | A 32-core AMD EPYC virtual machine over loopback: server on 8 cores, clients on 24. A memory miss costs about 400 ns | Each figure is one run |
| **Apart** | An 8-core server and client machines, joined by tunnels that use their cores | The same |

One's host has other tenants. The figures are from when they were busy. When they were quiet, a
transaction took a third less CPU, edit p99 at peak was 1.3, and a 10 s run passed at 6 times peak.
In spells the host also withheld up to 3% of the CPUs' time; T1 to T3 give those runs apart. The rows
for Apart, T4, T9 and T11 to T13 predate the present network threads and cleaner.

Cases are for `bench/scripts/suite --server-cores 0-7 --client-cores 8-31 CASE`. Warm up for 25 s, so
that the cleaner is at work. Apart, they are for [`strake-bench run`](../docs/benchmarks.md#on-several-machines).

## At peak

`bench/scripts/yardstick --seconds 10` in the set-up called One, three runs each. `yard`, `share` and `roam` are at `a7de127`, `spatial` and `tangle` at `2d4acd3`, and `keys` at `fafe0c3`.
The host withheld CPUs in the third run of `share` and `roam`. Over 100% means that a backlog from the warm-up was being worked off. [The journal](44-six-kinds-of-day-again.md) has earlier builds.

| | Done, % | Edit p99 | View p99 | Round trips | Server µs |
|---|---|---|---|---|---|
| `yard` | 100 | 3.80, 4.33, 3.80 | 1.11, 1.08, 1.05 | 0.42-0.46 | 72-78 |
| Its floor, which does encrypt | 100 | 1.80, 1.41, 1.41 | 0.44, 0.33, 0.39 | 0.34 | 26-29 |
| `share` | 100, 100, 68 | 11.5, 9.96, over 10,000 | 3.80, 3.60, over 10,000 | 1.28 | 148-169 |
| `roam` | 85, 99, 56 | Over 10,000 | Over 10,000 | 1.57 | 210-273 |
| `keys` | 106, 104, 106 | 2,550, 839, 1,242 | 2,550, 839, 1,242 | 1.41 | 186-196 |
| `spatial` | 103, 100, 101 | 805, 12.1, 30.4 | 755, 3.21, 26.2 | 1.50 | 166-179 |
| `tangle` | 93, 97, 87 | Over 10,000, 738, over 10,000 | Over 10,000, 721, over 10,000 | 1.43 | 214-237 |

In `yard` an edit's p50 is 1.90, 1.80 and 1.77. T1's target of 5 at p99 is met, but not
[with an archive on the same disk](54-where-the-archives-time-went.md).

## With little memory

Peak with `--memory 1GiB`, which is about a quarter of the live bytes, in the set-up called One. Every run carried the edits and the
checks' 300,000 objects a second, and none failed a transaction.

| Case | Seconds | Code | Edit p50 | Edit p99 | Longest edit |
|---|---|---|---|---|---|
| `storm`, three runs | 150 | `52bf09f` | 8.0, 10.0, 6.4 | 327, 478, 151 | 3,600, 4,700, 1,500 |
| `storm` | 600 | `3826b0b` | 12.3 | 2,483 | 28,000 |
| `yard` | 600 | `3826b0b` | 5.8 | 243 | 8,800 |
| `stall` | 600 | `3826b0b` | 5.0 | 15.2 | 101 |

## On a capped disk

`yard` at peak after 25 s of warm-up, on a model just loaded, in the set-up called One. The database is on ext4 on a loop device with direct
I/O, and `blkio.throttle` allows 500 writes a second and 200 MB/s each way. Each row is one run.

| The cap counts | Reads/s | Seconds | Code | Edits/s | Edit p50, p99, max | Checks, objects/s |
|---|---|---|---|---|---|---|
| The server's requests (T6) | Any | 120 | `40e2654` | 3,993, none failed | 7.6, 75, 352 | 300,000 |
| The same | 500 | 600 | `40e2654` | 3,999, none failed | 8.0, 29, 404 | 12,000 |
| Also the file system's journal | Any | 120 | `6ced341` | 3,675, and 7.5% failed or were unfinished | 176, 54,000, 95,000 | 292,000 |

In the first two rows the device took 700-1,400 writes a second in all. The last row's cap counts requests before the kernel merges
them, so it is harsher than a device of 500, and only about 300 reached the device.

`bench/scripts/capped_disk --writes 500 --mb 200 --warmup 25 --seconds 600` counts the journal's requests as a device would. Its one run, at `3af95ee` on 16 cores of a busy machine,
carried the peak for six minutes at up to 200 MB/s, and then fell behind: 3,681 edits a second in all, with 8% unfinished. [The cause is not known](56-slack-for-the-cleaner.md).
With no cap and `--pause-pages-at 80`, commits stayed above 3,900 a second through a pause of 10 s.

## Against the targets

All figures from here on are of `1af5ea3` or earlier, when a commit waited for one force instead of two. The rows on
headroom depend most on that, and have not been measured since.

| | What | Case | Set-up | Target | Measured | Floor | |
|---|---|---|---|---|---|---|---|
| T1 | Edit p99 | `yard`, 10-12 s | One | 5 | 2.1, 1.7, 2.6; p99.9 2.9-3.6, max 66. While the host withheld CPUs: 4.0-9.4 | 0.97 | Met, unless the host withholds CPUs |
| | | `storm`, 12 s | One | 5 | 4.1, 3.5, 4.5; p99.9 11-33, max 62. While it withheld more: up to 31 | 0.98 | Likewise |
| T2 | Cached view p99 | `yard` | One | 0.3, twice the floor | 0.28, 0.30, 0.25. While it withheld them: 1.4-2.1 | 0.14 | At the limit |
| | Asking view p99 | `yard`; `storm` | One | 2 | 1.1-1.3; 1.0-1.1. While it withheld them: 1.3-14 | 0.35 | As T1 |
| | Hot edit p99 | the same | One | 20 | 2.8-3.1; 2.7-4.7. While it withheld them: 4-50 | 1.0 | As T1 |
| | Write to a page in 1,500 caches | `storm` | One | 100 | at most 65. While it withheld them: 93 | 1.8 | Met |
| T3 | Headroom for 5 minutes | `yard --load 3.5 --seconds 300` | One | 5; ten times the best peer | 3.5, with checks: edit p99 11.0, view p99 3.3, max 87. At 4 a slightly earlier build passed for 130 s, but this one [stalled in a run of 5 minutes](28-an-even-cleaner.md#four-times-peak) while the host withheld CPUs. At 4.5 it stalled too. [Short runs](../docs/peers.md) pass at more | 10 or more | Missed |
| | | `storm --checks 0`, 8 s | One | 4 | 1.5. At 2, edit p99 is 15-50 and view p99 6.3-28 | 3 or more | Missed |
| T4 | A 20-minute check among thinkers | `stall --seconds 1200` | One | Edit p99 doubles at most; hot edits 1 s | The check ended first time, and every thinker saved. Edit p99 was 3.3 and the longest hot edit 84. The database stayed near 21 GB, and the server within 7.94 GiB | 1.1 | Met |
| T5 | Check speed, idle; at peak | `yard --checks 1 --check-rate 20000000` | One | 5; 2.5 million/s | 4.2 and 4.5; 2.9 million/s, with edit p99 2.2 | | Idle: missed. At peak: met |
| T6 | 500 writes/s and 200 MB/s | `yard --seconds 600` | One, shared | The peak | 4,000 edits/s and none failed, with unfolded redo level at 1.9-2.0 GB; edit p50 8.0, p99 24, max 309 | 52, 143, Apart | Met; [present figures](#on-a-capped-disk) |
| T7 | A silent client that caches the page; that holds a lock | | Apart | 1 s; 10 s | 0.53 s; 0.52 s | No wait | Met |
| T8 | After a power loss: a new connection's commit; usual waits | `yard`, 4 million objects | Apart | 5 s; 30 s | 0.65-1.25 s; 2.6-8.5 s, in six cuts. After a kill with 20 million: 1.8 s; 6.3 s | 0.3 s; 1 s | Met |
| | Cold start: usual waits | `morning` | One | 30 s | Edit p99 is 8-11 from 12 s, and 4-7 from 23 s | At once | As T1 |
| T9 | 32 GB in 4 GiB: edit p99; view p99 | `--objects 150000000 --memory 4GiB 'yard --drift 40'`, 30 s | One | 5; 5 | 4.1; 1.5 | 1.0; 0.3 | Met |
| | A table of 80 million pages | [`strake-store-driver --synthetic`](../docs/internals/storage.md#timing-the-store-alone) | One | 5 s; 16 bytes a page | 2.5-3.3 s; 16 | | Met |
| T10 | 10,000 clients: edit p99; view p99 | `yard --clients 10000 --load 3 --checks 0`, 15 s | One | 20; 5 | 13; 3.9 | No steady run | Met |
| | 2,000 processes: edit p99 | `yard` on 10; 100; 999 machines | Apart | Twice the floor | 18; 27, and seconds on a server short of cores; [no valid run](24-many-machines.md) | 6.7; about 10 | Missed |
| T11 | Three times what 2 cores carry, for 30 s | `yard --load 6 --checks 0` | Apart | 80% | 7,216 edits/s, 93% of its best, in 7.5 GiB | 16,000 | Met |
| | Recovery of another 200 clients' waits | `yard --load 4 --checks 0` | One | 10 s | 6 s. The run's audit then held their edit p99 at 7-14 until 10 s | 2 s, Apart | Met |
| T12 | Pages for each transaction; disk use; bytes written for each of log | `yard --seconds 1800` | One, shared | +20%; 1.5; 2.5 | -1%; 1.4 without snapshots, and level at 9.9 GB with them; 2.3 | | Met |
| T13 | Cached read; bulk load; locks | `paths` | One | 50 ns; 2 million/s; 500,000/s | 17-21 ns in order, 44-119 at random; 1.9-2.1 million/s; 2.3 million/s with commits | | Met, except for scattered reads |

In `yard` the cache serves 97.5% of page uses, and a transaction costs 0.9 messages and 57-69 µs of server
CPU, against the floor's 0.68 and 26 µs. A save of 10,000 objects each second takes 30-38 ms and
leaves the others' p99 at 3.3.

## Cores

Single runs of 5 s, without checks, with the clients on the remaining cores. Only the row for 8 has the
present threads.

| Server cores | Headroom | Server CPU a transaction | Client CPU |
|---|---|---|---|
| 2 | Under 0.75, where view p99 is 6.7 | 36 µs | 138 µs |
| 4 | 1.5 or more | 40 µs | 129 µs |
| 8 | 4.5 | 37 µs | 118 µs |
| 16 | 2.5 or more | 64 µs | 126 µs |

On 8 cores the clients' 24 and the network threads fill up first in these short runs, and the cleaner in long ones with checks. In
`storm` it is the network threads. In a slow spell of the host, the run at 4.5 had edit p99 36.

## At 3 billion objects

`bench/scripts/full_size` in the set-up called One, at `2004c220`, in 8 GiB. All but 20 million of the objects are empty, which
[leaves much untested](../docs/benchmarks.md#at-full-size). Each figure is [one run](85-three-billion-objects.md). The largest model of real objects that has been run is 150 million, or 32 GB.

| | At 3 billion objects |
|---|---|
| `yard --drift 40`, 60 s | Edit p50 2.5, p99 185; view p99 164. **T1 is missed:** in spells, edits stall for up to 1.3 s, and the cause is not known |
| 10,000 clients at three times peak | Not carried |
| A commit after a kill at peak | 4.8 s |
| Memory after a start | 2.7 GiB, with the page table and recent commits, but no pages |
| `verify` | 27 s |
| Disk for real objects, extrapolated | 640 GB live, in up to 900 GB, besides old versions |

## Where it falls short

- **One object takes one write at a time,** each a round trip and two forces. The hottest assembly gets 23
  writes a second at peak. When a turn takes longer than that allows, its queue grows until the cause
  goes, and the clients in it wait. So a brief stall near the limit of headroom lasts for seconds.
- **Heavy load can stall** from four times peak. The cleaner then needs all of its CPUs and half of what the
  disk can take, and has only a second or two in hand. A slow spell of the host is enough to use that up. So is a
  heap that must grow just after a start, or give memory back at `--memory`.
- **A disk with few reads** slows long checks, which give way to the cleaner and to editors: to a twenty-fifth at 500 reads a second.
- **Deleting gigabytes on the same disk** slows forces. Removing 10 GB at peak, with an archive, held edits for up to 1.3 s.
- **One connection reads about 4-5 million objects a second,** which is what one network thread can encrypt
  and send. A check that must go faster can [share its view](../docs/guide.md) among connections.
- **Distant clients slow near ones.** With a tenth of the clients 40 ms away, the others' edit p99
  was 31-42, since a writer waits for a distant holder's answer. That was measured before holders that take
  50 ms to answer stopped retaining what others write, which does not cover nearer ones.
- **A late check reads from disk.** When old versions do not fit in memory, four checks take 4,000-8,000
  random reads a second.
- **Seldom-used connections renew their leases.** With 10,000 clients, a transaction costs up to 1.5
  messages.
- **The slowest edits** in `yard` are the one in 4,000 that changes a widely cached page, whose
  callbacks are paced over some 60 ms, and the one in a hundred that works in a teammate's home.

## Watches

`bench/scripts/suite --systems strake --seconds 10 --warmup 3 'yard --watch' yard 'yard --watch'`,
with the server on 8 cores and 2,000 clients on 10 others of one virtual machine, whose remaining
cores were busy. Each client watches the top assemblies and its own blocks, which makes 225,000
tellings of a commit each second. No watch was told to reread.

| `yard` at peak | News p50 | News p99 | News max | Edit p99 | Messages per transaction |
|---|---|---|---|---|---|
| 2,000 watchers, two runs | 67 ms | 189 ms | 197 and 214 ms | 4.6 and 6.3 ms | 1.06 and 1.07 |
| None, between those runs | | | | 5.0 ms | 0.94 |

## Calls in C++ and Python

`strake-bench paths` and `bench/scripts/python_paths`, from one connection, with server and client on
four cores of a busy machine and the data in memory, so that forces cost nothing. Objects are 200
bytes, reads are cached unless cold, and updates include their commit. Each is the median of one run.

| Call | Input | C++ | Python |
|---|---|---|---|
| `read`, in order | 500; 100,000 objects | 17; 21 ns each | 91; 176 ns each |
| `read`, at random | 100,000 objects | 44 ns each | 0.93 µs each (0.44-0.55 in three other runs) |
| `read`, cold and scattered | 500 objects, one by one; prefetched | 144; 5.4 ms | |
| Chasing references | 100,000 steps, cold; warm | 139; 25 ms | |
| OO7 traversal 1, medium | Cold; warm | 231; 141 ms | |
| OO7 traversals 2b and 3c, medium | Warm | 0.43; 7.4 s | |
| `scan` of a file | 100,000 objects | 0.28 µs each | 0.25 µs each |
| `write` | 1; 50,000 objects | 0.25; 68 ms | 0.45; 121 ms |
| `write`, then `roll_back` | 1; 50,000 objects | 0.25; 35 ms | 0.29; 67 ms |
| `reserve` and `create_at` | 1; 50,000 objects | 0.27; 114 ms | 0.29; 175 ms |
| Reviving | 1; 50,000 objects | 0.26; 77 ms | 0.28; 111 ms |
| `bind` in an index | 1; 100,000 random keys | 0.51; 308 ms | 0.84; 443 ms |
| `lookup` | 1 with its view; among 100,000; among 10 million keys | 0.45; 0.38; 1.6 µs each | 1.5; 0.87 µs each |
| `scan` of an index | 100,000 keys | 0.10 µs each | 0.19 µs each |
| `read`, whole | 16 KB; 64 MB | 1 µs; 6.8 ms | 2 µs; 27 ms |
| `read_range` of 100 bytes | 16 KB; 64 MB | 0.7; 0.7 µs | 2.5; 3.1 µs |
| `patch` of 8 bytes | 16 KB; 64 MB | 0.26; 0.37 ms | 0.31; 0.47 ms |
| `Upload` | 16 KB; 64 MB | 0.28; 266 ms | 0.29; 208 ms |
| Beginning a watch | 1; 10,000 objects | 0.15; 0.41 ms | 0.15; 0.51 ms |
| `write`, and hearing of it | 1; 10,000 objects | 0.26; 11 ms | 0.26; 17 ms |
| Sharing a view and joining it | | 0.29 ms | 0.31 ms |

Python copies the bytes that it reads, where the C++ timings never touch them. So a read whose
bytes are not in the processor's cache costs Python a memory miss more.

## Backup, restore, dump and load

The first four rows are from `bench/scripts/full_size --cold 0 load backup verify restore` at `2004c220`, and the rest from
`OBJECTS=10000000 bench/scripts/copies`, in the set-up called One. Everything shares one virtual disk, whose speed for `cp` has ranged
from 300 to 1,800 MB/s. Each figure is one run. Files were dropped from the operating system's cache first, and outputs are forced.

| Job | Bytes | Seconds | MB/s | Beside |
|---|---|---|---|---|
| `backup`, idle server | 4.3 GB | 8.0 | 532 | `cp` of the backup: 1,793 MB/s |
| `restore` | 4.3 GB | 4.4 | 960 | the same |
| `verify` of the backup | 4.3 GB | 1.3 | 3,371 | the same |
| `verify` of the database | 4.3 GB | 2.2 | 1,950 | the same |
| `dump` | 3.4 GB | 6.7 | 509 | `cp` of the dump: 285 MB/s |
| `load` | 3.4 GB | 10.9 | 311 | the same |

During a backup of 10 million objects to the log's own disk, at 170 MB/s, an edit's p99 in `yard` at
peak was 4.1 ms. It was 3.5 before and 3.9 after, each over 10 s in the set-up called One.

## What the peers carried

Strake's figures on this page are of 0.1, in which a commit waits for one force instead of two.

Headroom is the highest multiple of peak at which every run had view p99 within 5 ms, edit p99 within
20 ms and nothing failed. Waits, in ms, and CPU for each transaction are medians at the headroom.

| Store | Headroom | Runs | View p99 | Edit p99 | Server CPU | Client CPU | Above that |
|---|---|---|---|---|---|---|---|
| Strake | 4.5 | 1 | 1.6 | 5.0 | 37 µs | 118 µs | At 5, view p99 is 7.5 and edit p99 20.5 |
| Its baseline, `f7d88ec` † | 1 | 1 | 1.6 | 7.5 | 90 µs | 210 µs | View p99 is 6.6 at 2, and it falls behind at 3 |
| Valkey, key per run | 0.3 | 1 | 3.0 | 5.5 | 601 µs | 186 µs | View p99 is 6.4 at 0.4, and 117 at 0.5 |
| PostgreSQL, row per run | Under 0.3 | 1 | 53 at 0.3 | 23 | 525 µs | 281 µs | It falls behind at 0.4 |
| PostgreSQL, row per object † | 0.1 | 1 | 2.3 | 5.1 | 770 µs | 316 µs | View p99 is 7.6 at 0.15 |
| The floor | 10 or more | 1 | 0.9 | 3.5 | 13 µs | 37 µs | Not tried |

Here Strake carries fifteen times what the best peer does, but **that is not a safe figure.** The host's speed
drifts, and on a quicker one Valkey carried 0.5 and PostgreSQL 0.4, which would make it nine. On a slower one, Strake failed at 4.5. For
five minutes Strake carries less; the peers were not run for so long. Valkey's CPU
includes its I/O threads, which spin.

Strake and Valkey ran within 7 minutes, and the rest a few hours earlier, in the set-up called One while its
host was busy, with 2,000 clients and 20 million objects, all in memory. Rows marked †, and the
plot's points at 0.1 for all but Strake, are from the quicker host. Each store
climbed a ladder of loads, where the command above bisects. A run is 5 s after 2 to 4 s of warm-up. The
peers, PostgreSQL 18.6 and Valkey 9.1, were freshly loaded. Strake and its baseline first wrote
enough log to start their cleaners. No run gave a wrong answer.

## What design checks do to the peers

One run each, on another host and with Strake at `a5dcf18`, with three checks that each cover a quarter of the model. The run
is shorter than a check, so it shows only how one begins.

| Store | Load | View p99 | Edit p99 | How a check gets one state |
|---|---|---|---|---|
| Strake | 3 | 3.1 | 10.7 | A snapshot |
| Its baseline | 2 | Stalled | Stalled | It locks what it reads. Under a quarter of the load is done. |
| Valkey | 0.4 | 22 | 13 | It has no snapshots, and `WATCH` fails if any key changes. So a check is one `MGET`, and everyone else waits for it. |
| PostgreSQL, row per run | 0.35 | 1,409 | 1,242 | A deferrable read-only transaction, which holds back the pruning of old rows. Runs at this load were as slow without checks. |
| PostgreSQL, row per object | 0.05 | 5.6 | 11.5 | The same kind of transaction |

When the peers were tuned, PostgreSQL with a row per run saturated at 11,000 transactions a second with 16 and 12 connections, or 8 and 10.
Valkey saturated at 14,000 with 4 I/O threads, and at 12,000 with 6 threads and 24 and 16 connections.

## Earlier builds

The manual of 0.3.0 had these beside its own figures.

| | `e4c39d0` did, % |
|---|---|
| `yard`, three runs | 100 |
| `spatial` | 35-38 |
| `share`† | 23-28 |
| `roam` | 23-27 |
| `tangle` | 24-26 |
| `keys` | 1-19 |

The last column is the previous release, in [three earlier runs](32-six-kinds-of-day.md) on this hardware with other warm-ups.
`keys` collapsed, although an earlier build [did all of its work](91-measuring-the-release.md#at-peak) in shorter runs. The cause is not known.

### Beside other systems

`yard --checks 0`, for 5 s after 3 s of warm-up. [Peers](../docs/peers.md) has the method. The systems did not take turns, and Strake ran 90 minutes after the rest.

| | Edit p99 at peak | At twice peak | Highest load carried in every run |
|---|---|---|---|
| Strake | 3.7 | 4.7 | 2; more was not measured |
| The previous release, `e4c39d0` | 3.5 | 6.2 | 2; and 3 in two runs of three |
| The baseline, `f7d88ec` | 7.9, 6.2, 5.9 | 25, 14, 12 | 1 |
| Valkey | | | 0.4 |
| PostgreSQL | | | 0.3 |
| The floor | 1.2 | | 8; and 12 in two runs of three |

| Store | Headroom | Runs | View p99 | Edit p99 | Server µs | Client µs | Above that |
|---|---|---|---|---|---|---|---|
| The previous release, `e4c39d0` | 2 | 1 | 1.4 | 6.2 | 53 | 146 | It carried 3 in two runs of three, and 4 in none |
| The baseline, `f7d88ec` | 1 | 3 | 1.7 | 6.2 | 81 | 206 | It carried 2 in one run of three |

### Not measured at `9ff28e8a`

| | Target | Earlier builds |
|---|---|---|
| T4 | A 20-minute check among open transactions at most doubles edit p99 | Met by 0.1 |
| T5 | A design check reads 5 million objects a second, and half that at peak | 0.1 met it only at peak |
| T6 | Ten minutes on a disk of 500 writes and 200 MB a second | Missed, if the file system's journal counts |
| T7 | A silent client delays a writer by at most 1 s, or 10 s if it holds a lock | Met by 0.1 |
| T8 | A commit within 5 s of a restart, and usual waits within 30 s | Met by 0.1. [Missed at 3 billion objects](89-stalls-at-full-size.md): 6.4 s |
| T9 | T1 with 32 GB of data in 4 GiB | [Missed](89-stalls-at-full-size.md): edit p99 9.2 |
| T10 | 10,000 clients at three times peak; up to 999 client machines | [Missed](89-stalls-at-full-size.md): they are carried at peak, but not at twice that |
| T11 | In overload, 80% of the best throughput, and recovery within 10 s | Met by 0.1 |
| T12 | After 30 minutes, disk use within 1.5 times the data, and 2 bytes written for each of log | 0.1 met the first, and wrote 2.3 |
| T13 | Cached reads within 50 ns; 2 million objects loaded and 500,000 locks granted a second | Met by 0.1, except for scattered reads |
| T15 | A cold client 30 ms away follows 60 links in 6 round trips, and looks up 200 keys in 4 | |
| T16 | 300 edits a second of one object, with p99 within 20 | |
| T18 | A cluster adds at most a round trip and 2 ms to edit p99 | [Missed](78-the-cluster-on-five-machines.md) |
| T19 | Commits pause at most 1.5 s if the primary fails, 0.3 s for a standby, and 0.2 s for a switchover | [Not in every run](79-failovers-at-peak.md): 0.95-2.0, up to 0.36 and up to 0.26 s |
| T20 | A new member copies 200 MB/s, and edit p99 at most doubles | [Missed](79-failovers-at-peak.md) for p99 |
| T21 | A cache on disk spares a restarted tool from fetching again | |
| T25 | An archive on the same disk adds at most 30% to edit p50 | [At the limit](54-where-the-archives-time-went.md) |
| T26 | One object takes 70% of one write for each round trip and force | |
| T27 | T1 and T8 at 3 billion objects, and copies at half the speed of `cp` | [Missed](89-stalls-at-full-size.md): edit p99 8.0 |

# What the fixes cost

Each file in `bugs/` has its own fix's cost. This is the sum, for the main job. The first two sections lack the second force
of each commit (W11).

Both builds ran in turn, three times each, on a 32-core AMD EPYC virtual machine that ran nothing else:
`bench/scripts/suite --systems strake --server-cores 0-7 --client-cores 8-31 'yard --warmup 25 --seconds 20'`. No run had
a wrong answer or a failed transaction. Waits are in ms.

## `yard` at peak, 20 million objects

| | `1af5ea3` | `6b02b7a` |
|---|---|---|
| Edit p50 | 1.28, 1.28, 1.25 | 1.47, 1.44, 1.47 |
| Edit p99 | 3.54, 3.01, 3.01 | 3.34, 3.41, 3.41 |
| Cached view p99 | 0.39, 0.40, 0.39 | 0.43, 0.43, 0.43 |
| Server CPU for each transaction, µs | 67.4, 68.8, 66.6 | 73.5, 72.9, 73.1 |
| Client CPU, µs | 147.5, 148.8, 147.2 | 156.4, 156.8, 156.0 |
| Loading, million objects a second | 1.57, 2.64, 3.04 | 2.04, 1.97, 2.03 |

An edit takes a sixth longer at the median, and the server works 8% harder. The share of each fix was not measured. The
likely ones are the log's parity block (W6), logging small objects whole (W5), and heartbeats (E26).

## With an archive on the same disk, 5 million objects

| | `1af5ea3` | `0c21667` |
|---|---|---|
| Edit p50 | 1.21, 1.25, 1.25 | 6.55, 6.95, 7.86 |
| Edit p99 | 6.55, 3.80, 4.72 | 14.2, 14.9, 16.5 |
| View p99 | 1.61, 1.02, 1.08 | 2.10, 2.56, 3.47 |

This is the price of E51: a commit waits for two forces of the archive. The peak is still carried.

In the same series, `storm` had an edit p99 of 4.19, 4.98 and 520 against 4.00, 4.46 and 1,208. The host withheld CPUs
during the third pair.

## With the second force

The same command and machine, in turn, on 20 million objects.

| | `1af5ea3` | `c372057` |
|---|---|---|
| Edit p50 | 1.41, 1.25, 1.25 | 2.23, 2.16, 2.10 |
| Edit p99 | 3.67, 2.75, 2.88 | 4.98, 4.98, 4.85 |
| Cached view p99 | 0.43, 0.38, 0.39 | 0.44, 0.43, 0.42 |
| Server CPU for each transaction, µs | 72.4, 66.7, 66.0 | 73.3, 72.9, 72.5 |
| Client CPU, µs | 155, 146, 148 | 158, 157, 155 |

So in all an edit takes about 70% longer, at the median and at p99.

| Edit p50, p99, max | `1af5ea3` | Later | Which |
|---|---|---|---|
| With an archive, 5 million objects, two runs of 20 s on one server | 1.3, 6.0, 72; 1.3, 5.8, 71 | 7.9, 17, 71; 7.7, 17, 83 | `6ced341` |
| 500 writes and 200 MB a second for the server, one run of 120 s | 5.9, 49, 214 | 7.6, 75, 352 | `40e2654` |
| The same cap for the whole device, one run of 120 s | 29, 11,000, 27,000 | 176, 54,000, 95,000 | `6ced341` |

[The last cap](91-measuring-the-release.md#on-a-capped-disk) also counts the file system's journal, which each forced rename writes. Under it
`1af5ea3` fell behind for 74 s and caught up. `6ced341` never caught up, and 7.5% of its edits failed or were unfinished. It forced 24-41 groups
a second, where the hottest object alone needs 23 turns. The second force is the likely cause, but was not timed alone.

Headroom was not measured again. [Q7](bugs/Q7-stalls-and-lost-sessions.md) has stalls, and [H5](bugs/H5-checks-starve.md) a database larger than memory.

## Towards 0.2.0

The same command and machine, in two series.

| | `1af5ea3` | `86f8d39` | `1af5ea3` | `593be06` |
|---|---|---|---|---|
| Edit p50 | 1.34, 1.25, 1.18 | 2.36, 2.16, 2.06 | 1.25, 1.28, 1.25 | 2.29, 2.03, 2.42 |
| Edit p99 | 3.28, 2.82, 2.69 | 5.24, 4.72, 4.59 | 3.08, 3.08, 3.01 | 5.37, 4.85, 6.03 |
| Server CPU for each transaction, µs | 70.7, 65.3, 63.7 | 74.7, 69.6, 69.9 | 67.2, 68.5, 69.2 | 76.6, 71.1, 76.5 |

A third series set the two later builds against each other, for 45 s. [AR4](bugs/AR4-small-erases-on-a-disk-kept-full.md)'s fix lies between them.

| | `86f8d39` | `593be06` |
|---|---|---|
| Edit p50 | 2.42, 2.23, 2.23 | 2.23, 2.29, 2.42 |
| Edit p99 | 23.07, 5.11, 4.98 | 5.11, 5.24, 6.16 |
| GiB written to the disk, with the loading and the warm-up | 24.2, 25.0, 25.0 | 26.5, 26.7, 26.4 |

The last two series, with the first command:

| | `1af5ea3` | `934b4d2` | `1af5ea3` | `188f2b2` |
|---|---|---|---|---|
| Edit p50 | 1.25, 1.28, 1.38 | 2.06, 2.42, 2.03 | 1.28, 1.41, 1.38 | 2.10, 2.16, 2.10 |
| Edit p99 | 2.75, 2.95, 3.21 | 4.85, 5.24, 4.85 | 3.08, 3.41, 3.41 | 4.46, 4.98, 4.85 |
| Server CPU for each transaction, µs | 67.7, 69.3, 71.8 | 71.6, 79.2, 71.4 | 69.6, 72.5, 71.2 | 72.2, 74.2, 71.4 |

## With little memory

`storm --warmup 25 --seconds 150` with `--memory 1GiB --seed 7`, on the same machine, in turn. The host withheld CPUs in the first run.

| | `1af5ea3` | `52bf09f` |
|---|---|---|
| Edit p50 | 4.33, 2.62, 2.36 | 8.00, 9.96, 6.42 |
| Edit p99 | 4,161, 8.91, 8.26 | 327, 478, 151 |
| Longest edit | 17,840, 73, 97 | 3,600, 4,702, 1,519 |
| Server CPU for each transaction, µs | 141, 134, 129 | 180, 184, 176 |

This is the largest cost that was measured. The server does a third more work for each transaction, and editors wait for it.
Which fixes cause it was not found. `1af5ea3` also [took a tenth more memory than it was given](bugs/H5-checks-starve.md).

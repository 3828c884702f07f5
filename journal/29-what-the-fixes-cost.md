# What the fixes cost

Each file in `bugs/` has its own fix's cost. This is the sum, for the main job. Only the last table has the second force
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

## With the second force, 20 million objects

The same command, in turn, on the development machine while it was otherwise idle.

| | `1af5ea3` | `ba2ce5b` |
|---|---|---|
| Edit p50 | 1.15, 1.28, 1.18 | 1.51, 2.03, 1.67 |
| Edit p99 | 3.93, 4.33, 3.21 | 4.06, 7.21, 4.59 |
| Server CPU for each transaction, µs | 67.0, 73.2, 68.1 | 66.9, 74.4, 65.1 |

With an archive, three runs of `ba2ce5b` alone gave a p50 of 38, 6.4 and 5.8, and a p99 of 1,376, 25 and 12. Nothing failed.
The first came just after 10 GB had been deleted on that disk, which may or may not explain it. The disk that is held to
500 writes a second was not run again. [H5](bugs/H5-checks-starve.md) has a database larger than memory.

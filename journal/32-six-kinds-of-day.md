# Six kinds of day

## The problem

`strake-bench` had one kind of day, `yard`, and Strake carries it. Its clients keep to private homes and know their ids,
so it says nothing of shared pages, a program's own trees, names or scattered edits. Speed work that steered by it would
polish what is already good. The unreleased 02f84ef added `share` and `roam`, and was then
[tuned on them](unreleased/75-traffic-that-nothing-was-tuned-for.md).

So the benchmark now has those two, three more that nothing has been tuned for, and one command that runs all six on any
build. [docs/benchmarks.md](../docs/benchmarks.md) defines them.

## Where both versions stand

`bench/scripts/yardstick --seconds 10` at peak, on a quiet 32-core AMD EPYC virtual machine: 20 million objects, 2,000
clients, the server on 8 cores, and 5 s of warm-up (30 in `roam`). The versions took turns, with a new seed for each run.
Every run is here, in order. No answer was wrong, and every audit finished.

Waits are in ms, and over 10,000 means that at least that share never finished. Trips, KB and µs of CPU are for one finished
transaction. These runs gave reruns as a share of the edits *offered*, which hides them in overload, where most never
begin. The command now divides by the edits that ended. Deadlocks and overrulings are the server's totals, with the load
and the warm-up.

**e4c39d0.** Its trips are requests answered, since its library does not count round trips.

| | Carried | Done, % | Edit p50 | Edit p99 | View p99 | Trips | KB sent | KB lacked | Rerun, % | Server µs | Client µs | Messages | Deadlocks | Overrulings |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `yard` | yes | 100 | 2.16 | 4.33 | 1.08 | 0.38 | 2.48 | 1.59 | 0.01 | 68.6 | 163 | 0.92 | 6 | 0 |
| | yes | 100 | 1.70 | 3.80 | 0.90 | 0.38 | 2.50 | 1.54 | 0.01 | 60.0 | 142 | 0.91 | 8 | 0 |
| | yes | 100 | 1.67 | 3.21 | 0.85 | 0.40 | 2.51 | 1.54 | 0.01 | 59.3 | 139 | 0.94 | 9 | 0 |
| `share` | no | 22.9 | 10,201 | 11,543 | 11,543 | 4.96 | 236 | 1.69 | 0.00 | 770 | 1,196 | 11.5 | 93 | 965 |
| | no | 25.1 | 10,201 | 11,543 | 11,543 | 4.92 | 237 | 1.61 | 0.00 | 700 | 1,056 | 11.3 | 123 | 999 |
| | no | 27.9 | 10,201 | 11,541 | 11,542 | 4.93 | 238 | 1.59 | 0.04 | 627 | 945 | 11.4 | 111 | 1,233 |
| `roam` | no | 26.6 | 11,006 | 15,569 | 15,686 | 6.41 | 63.0 | 12.9 | 0.03 | 636 | 880 | 13.5 | 54,655 | 16,795 |
| | no | 24.3 | 11,006 | 15,569 | 15,569 | 6.68 | 64.6 | 14.1 | 0.05 | 657 | 888 | 14.1 | 64,529 | 16,744 |
| | no | 23.0 | 11,006 | 15,569 | 15,569 | 6.91 | 67.0 | 14.4 | 0.04 | 702 | 963 | 14.9 | 76,548 | 17,499 |
| `spatial` | no | 35.4 | 10,201 | 11,811 | 11,811 | 7.21 | 28.8 | 11.8 | 6.56 | 455 | 829 | 15.8 | 8,037 | 27,016 |
| | no | 37.2 | 10,201 | 12,080 | 12,080 | 7.14 | 28.3 | 11.8 | 8.65 | 451 | 797 | 15.7 | 7,181 | 29,835 |
| | no | 37.8 | 10,201 | 12,345 | 12,345 | 6.49 | 26.8 | 11.6 | 9.26 | 426 | 736 | 14.3 | 7,499 | 31,581 |
| `keys` | no | 19.3 | 10,201 | 14,947 | 14,947 | 11.9 | 53.4 | 6.88 | 0.60 | 857 | 1,570 | 24.8 | 1,545 | 11,169 |
| | no | 18.5 | 10,201 | 13,959 | 13,959 | 11.8 | 52.0 | 7.00 | 0.62 | 888 | 1,614 | 24.9 | 1,404 | 12,046 |
| | no | **1.39** | 10,201 | 13,153 | 13,153 | 27.5 | 94.8 | 67.1 | 0.01 | 5,471 | 14,733 | 67.2 | 6,681 | 21,075 |
| `tangle` | no | 25.5 | 10,201 | 15,301 | 15,301 | 5.67 | 58.1 | 3.39 | 2.09 | 703 | 1,060 | 14.9 | 8,628 | 11,356 |
| | no | 26.3 | 10,201 | 15,301 | 15,301 | 5.98 | 57.8 | 3.49 | 2.29 | 675 | 1,048 | 15.3 | 9,227 | 11,608 |
| | no | 24.3 | 10,201 | 15,301 | 15,301 | 5.58 | 58.7 | 3.63 | 2.17 | 731 | 1,089 | 14.6 | 6,619 | 11,484 |

In each run of `roam`, at least five updates gave up with a conflict after rerunning for the whole timeout. The third run
of `keys` collapsed, with 4.9 callbacks a transaction against 0.55. The cause was not found.

**02f84ef.**

| | Carried | Done, % | Edit p50 | Edit p99 | View p99 | Trips | KB sent | KB lacked | Rerun, % | Server µs | Client µs | Messages | Deadlocks | Overrulings |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `yard` | yes | 100 | 1.08 | 2.36 | 0.93 | 0.44 | 1.75 | 1.51 | 0.01 | 68.6 | 144 | 1.02 | 5 | 0 |
| | yes | 100 | 1.11 | 2.49 | 0.97 | 0.45 | 1.76 | 1.56 | 0.00 | 70.4 | 151 | 1.05 | 6 | 0 |
| | yes | 100 | 1.08 | 2.23 | 0.93 | 0.44 | 1.75 | 1.63 | 0.01 | 68.9 | 146 | 1.01 | 7 | 0 |
| `share` | no | 106 | 2.29 | 587 | 495 | 1.27 | 2.59 | 1.52 | 0.10 | 149 | 307 | 2.63 | 204 | 13 |
| | yes | 102 | 2.23 | 9.70 | 3.34 | 1.26 | 2.59 | 1.55 | 0.04 | 150 | 321 | 2.61 | 159 | 6 |
| | yes | 100 | 3.15 | 14.9 | 3.93 | 1.26 | 2.56 | 1.63 | 0.03 | 162 | 347 | 2.58 | 140 | 2 |
| `roam` | no | 101 | 9.96 | 3,423 | 3,087 | 1.69 | 25.2 | 15.5 | 5.23 | 213 | 340 | 3.49 | 7,866 | 2,075 |
| | no | 100 | 5.90 | 2,483 | 2,147 | 1.69 | 25.3 | 15.7 | 5.00 | 204 | 329 | 3.48 | 7,672 | 2,098 |
| | no | 109 | 13.1 | 10,201 | 10,201 | 1.68 | 24.5 | 14.7 | 3.89 | 199 | 313 | 3.57 | 7,715 | 1,809 |
| `spatial` | no | 51.0 | 10,201 | 15,032 | 15,032 | 6.31 | 26.5 | 8.56 | 3.76 | 421 | 694 | 13.0 | 3,067 | 5,641 |
| | no | 57.1 | 10,201 | 15,032 | 15,032 | 6.44 | 27.7 | 9.06 | 3.34 | 384 | 661 | 13.2 | 3,217 | 5,321 |
| | no | 54.8 | 10,201 | 15,032 | 15,032 | 6.79 | 28.0 | 9.21 | 2.82 | 407 | 708 | 14.0 | 3,561 | 3,810 |
| `keys` | no | 11.5 | 10,469 | 15,301 | 15,301 | 20.3 | 73.3 | 5.29 | 0.37 | 1,673 | 2,558 | 41.4 | 1,455 | 6,050 |
| | no | 8.06 | 10,469 | 15,448 | 15,448 | 16.1 | 72.4 | 4.58 | 0.02 | 2,055 | 3,215 | 32.8 | 900 | 6,328 |
| | no | 10.6 | 10,469 | 15,301 | 15,301 | 20.2 | 73.8 | 4.91 | 0.25 | 1,748 | 2,593 | 41.4 | 1,240 | 5,537 |
| `tangle` | no | 73.4 | 4,563 | 12,348 | 12,348 | 1.78 | 9.00 | 4.17 | 10.4 | 268 | 340 | 3.73 | 5,535 | 7,566 |
| | no | 77.2 | 3,557 | 12,080 | 12,080 | 1.78 | 9.13 | 4.40 | 10.7 | 261 | 341 | 3.81 | 4,942 | 7,164 |
| | no | 74.5 | 4,429 | 12,348 | 12,616 | 1.78 | 9.03 | 4.46 | 10.6 | 268 | 347 | 3.75 | 5,333 | 7,652 |

Over 100% is a backlog from the warm-up that was worked off in the measured time.

**The floor** carries the three new profiles, so the clients' cores are not what fails. Two runs each, with one seed for
the three profiles of a run:

| | Edit p50 | Edit p99 | View p99 | Trips | Server µs | Client µs |
|---|---|---|---|---|---|---|
| `spatial` | 0.85, 0.80 | 1.47, 1.38 | 0.48, 0.45 | 0.96, 0.97 | 56, 54 | 101, 95 |
| `keys` | 0.82, 0.80 | 1.47, 1.41 | 0.48, 0.46 | 0.96, 0.97 | 55, 55 | 101, 97 |
| `tangle` | 0.88, 0.95 | 1.51, 1.67 | 0.46, 0.48 | 1.13, 1.13 | 62, 65 | 103, 107 |

It pays nothing for trees, drawings or names, so it is lower than the truth in `spatial` and `keys`.

### Do they fail for the expected reasons?

Rough stand-alone programs had shown what to expect of 02f84ef. These counts agree with them. No profile of the server
was taken, so the waits inside it are not confirmed.

| | Expected | Seen |
|---|---|---|
| `spatial` | 55-61% done. Many small exchanges, and 570 overrulings a second at objects that all read and few write | 51-57%. 13-14 messages and 27 KB, where 9 KB is new. About 250-380 overrulings a second |
| `keys` | 18-19% done, and worse than the release. Lookups, and inserts at one end of an index | 8-12%, and worse than the release's usual 19%. 16-20 trips and 73 KB, where 5 KB is new. The counts do not tell lookups from inserts |
| `tangle` | 60-74% done. 217 deadlocks a second | 73-77%. About 330-370 deadlocks a second, with only 1.8 trips |

The release does better in `tangle` than in the rough program (25% against 7-8%), and worse in `spatial` (37% against 54-75%).

### Contested objects

`yardstick 'hot --seconds 4'` on the same machine, one run each. Each cell is e4c39d0, then 02f84ef. Waits are the near
clients', and the `turns` have forces of 2 ms.

| Case | Offered a second | Done a second | p99, ms | Runs an edit |
|---|---|---|---|---|
| `one-object` | 300 | 293, 302 | 3.1, 2.0 | 1.10, 1.00 |
| `all-near` | 4,000 | All | 2.2, 1.5 | 1.00, 1.00 |
| `tenth-far` | 4,000 | All | 34, 20 | 1.00, 1.00 |
| `far-viewer` | 4,000 | All | 2.2, 1.6 | 1.00, 1.00 |
| `after-burst` | 4,000 | All | 2.4, 1.5 | 1.00, 1.00 |
| `roll-up` | 500 | 150, 290 | | 5.41, 1.74 |
| `roll-up-in-turn` | 500 | 188, 282 | | 3.19, 1.74 |
| `turns-near` | 600 | 213, 409 | | 2.00, 1.00 |
| `turns-busy` | 600 | 121, 248 | | 2.00, 1.00 |
| `turns-2ms` | 500 | 143, 214 | | 2.00, 1.00 |
| `turns-30ms` | 40 | 27, **10** | | 2.00, 2.00 |

02f84ef is much slower than the release from 30 ms away. `far-viewer` and `after-burst` trouble neither version here, so
they only guard against a regression. Recovery near the server's limit needs a profile with `--burst`.

## Choices

**The new profiles are `yard` with more steps.** They could have been built on `roam`'s areas, or each on a model of its
own. On `yard`'s runs they keep its hot page, its design checks and every one of its checks, and add only their own.

**A crew of five shares one home.** Sharing five homes would overflow the cache, and `roam` already measures that. With
one, nearly all that a client lacks is what its crew has just changed. The homes are packed into the first fifth of the
model, and `tangle`'s links lie there too. Spread over the whole model, five links in six would be on pages that nobody uses.

**A rebound name really moves.** Binding a name to the id that it has could be optimised away, and would check nothing.
So parts pass their names round. The assembly keeps masked links, which gives each lookup an answer to be checked against.

**The index of edits has inverted times,** since the calls of 0.2 scan only upwards. So its inserts are at the low end.

**The busiest chain sets the exponent.** Zipf 0.99 over 2,560 chains would give it about 115 edits a second, and not 40.

**Loading uses no `create_at`,** which is slow in 02f84ef. The tree is built from its leaves up, and chains are joined in
a second pass. `keys` is the dear one: its row takes about 45 s more than `spatial`'s, for its 19 million names.

**The index of names is seeded.** At first eight connections bound their names into the empty index. They all filled one
leaf, at a round trip for each key, and overruled each other. Under ThreadSanitizer on a busy machine, three loads of three gave
up after the timeout, with "held for too long". That is a weakness of Strake too: large batches of binds into one leaf can starve.
The transaction that creates the index now binds the first names of each connection's range. For 30,000 objects, that took
32,216 messages and 20 overrulings to 315 and none. A million objects still cause about 60. One connection causes none, and takes
twice as long on four cores. The tables above were taken before this change, which alters only how the index was loaded.

**Round trips without a counter.** 02f84ef's benchmark fell back on messages sent since the last transaction. That counts
heartbeats and answers to callbacks, and calls a cached view an asking one. The fallback is now the requests answered
during the transaction. In the small `share` it gives 4.4 for a view, as [the exact count did](unreleased/37-yardstick.md)
on similar code, but 8.4 for an edit against 6.3. We take the excess for lock requests that travel together. Timing far
clients was tried as a second check, and told nothing: their transactions queued behind one another.

## What it does not show

- Ten seconds after a load is not a steady state. A result that is to be quoted needs a longer warm-up and run.
- In overload the costs are those of the transactions that finished, which lean to the cheap ones.
- No case uses `add`, which the library lacks.

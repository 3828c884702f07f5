# One backlog for all workers

**Problem.** Late in a run of `spatial`, [some clients stayed seconds behind](68-a-backlog-waits-outside.md) while the workers used five of their seven cores. Each worker had its own line of fresh work.
From reading: a busy worker looks for news before a sleeping deputy has woken, and moves it to its own line, where nobody else can take it. That was not traced.

| Option | |
|---|---|
| Idle workers steal from the others' lines | Not built. The lines would still move at different speeds, and p99 is the slowest's |
| **One line** | Built. It is used only in a crowd, so its latch costs nothing otherwise |

`bench/scripts/yardstick --seconds 10` at peak, with the server on 8 of 32 cores. e327dd5 and 2d4acd3 differ in nothing else, and took turns.

| | | Done, % | Edit p50, ms | Edit p99 | Server µs |
|---|---|---|---|---|---|
| `spatial` | A line each | 106, 104, 101 | 6.2, 5.0, 3.1 | 2,617, 1,409, 107 | 170, 170, 165 |
| | One line | 103, 100, 101 | 9.4, 3.2, 3.3 | 805, 12.1, 30.4 | 179, 167, 166 |
| `tangle` | A line each | 85, 90, 94 | 1,946, 621, 231 | Over 10,000 | 243, 227, 218 |
| | One line | 93, 97, 87 | 638, 82, 1,342 | Over 10,000, 738, over 10,000 | 221, 214, 237 |

`spatial`'s p99 is lower in each pair, and one run is within the limits. The spread is wide, probably by how much of the cold start's backlog is left when the 5 s of warm-up end.
`tangle` shows no clear gain: it needs all the CPU that there is.

## A split stays out of the backlog

`keys` was carried at 0.85 of peak, and collapsed at peak. A profile of the collapse showed the server building and searching one large leaf. A split's own fetches counted as fresh work,
so any backlog delayed it, the leaf swelled, and each read of it cost more. A connection with a split under way now never waits in the backlog. c45968d and fafe0c3 differ in nothing else, and took turns.

| `keys` at peak | Done, % | Edit p99, ms | Rerun, % | Server µs |
|---|---|---|---|---|
| Splits wait | 55, 39, 43 | Over 10,000 | 2.6, 7.9, 7.5 | 382, 553, 491 |
| They do not | 106, 104, 106 | 2,550, 839, 1,242 | 0.7, 0.2, 0.3 | 196, 189, 186 |

So it completes the peak, but has not worked off its start within the run. **The collapse is rarer, not gone:** at 1.25 times peak on a smaller model it came in one run of three, against three of three.
No test guards this order.

## The cost to `yard`

With all of entries 65 to 84 but the last change, and the cluster's code, a7de127 had an edit p99 of 3.80, 4.33 and 3.80 ms, in turns with 7033d84's 3.67, 3.74 and 3.67. So it is 4% higher at the median.
`share`'s was 11.5 and 10.0 in its undisturbed runs, where entry 44 had 6.3 and 6.8 in another sitting. Neither was traced.

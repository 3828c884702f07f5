# The read path, measured

`bench/scripts/yardstick --seconds 10` at peak, on a quiet 32-core AMD EPYC virtual machine, with the server on 8 cores. 5da0343, which is
before the merge, and c5ef7d9 took turns, with a new seed for each run. Waits are in ms, and over 10,000 means that some never finished.
No answer was wrong.

| | Code | Done, % | Edit p50 | Edit p99 | Trips | KB sent | Server µs | Client µs |
|---|---|---|---|---|---|---|---|---|
| `yard` | Before | 100 | 2.00, 1.93, 2.03 | 4.33, 3.80, 4.06 | 0.38 | 2.5 | 67, 64, 69 | 162, 160, 162 |
| | After | 100 | 2.16, 2.10, 2.16 | 4.59, 4.46, 4.59 | 0.43 | 1.8 | 77, 76, 76 | 177, 176, 172 |
| `share` | After | 101, 108, 105 | 3.21, 5.37, 4.00 | 69, 1,913, 822 | 1.27 | 2.7 | 142, 158, 153 | 331, 370, 360 |
| `roam` | After | 63, 63, 70 | Over 10,000 | Over 10,000 | 1.70 | 22 | 344, 331, 305 | 385, 363, 355 |

In an earlier set of three, the code before the merge completed 25-26% of `share` and 21-30% of `roam`.

Two gaps are open:

- `yard`'s edit p99 is 13% higher at the median, where 10% is allowed, and the server's CPU 14%.
- `roam` takes 305-344 µs of the server, where [02f84ef](32-six-kinds-of-day.md) took 199-213 and completed it all. No profile was taken here. On a small
  run, the store's share of reading pages was a fifth, and each page takes a mutex that 02f84ef's resident pages did not.

## A CPU for the log

Profiles of `yard` at half scale showed nothing new that could cost an edit half a millisecond. Listing the hot page's changes was 2.5% of the server,
the pages' mutexes under 1%, and an edit's own thread took 25 µs longer. So the mutex for each page and the lack of `ReadMarks` were wrong guesses.
What had gone was the pinning. A force sleeps several times, and every commit waits for each wake-up.

We changed one running server's settings each second, in rotation, as in [25](25-a-cpu-for-each-thread.md). Each cell is the edit p99 of the median of six seconds.
7ebf47e had 3.57 and 3.34 in runs beside these, but those were a third as long, and later seconds are slower. A third pair was spoilt by the host.

| | First run | Second |
|---|---|---|
| Left to the kernel | 4.39 | 4.52 |
| Slices of 0.1 ms for `log` and `index` | 3.87 | 4.13 |
| That, and of 0.2 ms for the workers | 4.00 | 4.00 |
| The first, and each worker pinned | 4.03 | 4.13 |
| The store's threads on two CPUs, and the workers on six | 3.93 | 3.90 |
| That, and each worker pinned | 3.70 | 4.33 |
| `log` and `index` on a CPU of their own | 4.16 | 3.80 |
| `log` alone on one | 4.00 | 3.64 |

Short slices looked enough, and cost no CPU. They were built, with a lower priority for the cleaners and the heap's thread. Then three alternating runs, on a busier host:

| | Edit p50 | Edit p99 | Server µs | Client µs |
|---|---|---|---|---|
| 7ebf47e | 2.16, 2.16, 1.97 | 4.59, 4.19, 3.87 | 69, 69, 66 | 165, 166, 159 |
| Priorities alone | 3.21, 2.56, 2.75 | **7.86, 5.51, 6.29** | 86, 82, 85 | 198, 187, 192 |
| Priorities, and `log` alone on a CPU | 1.97, 2.03, 1.97 | 5.24, 4.46, 4.00 | 77, 79, 76 | 174, 176, 174 |

So priorities alone are not enough, and we do not know whether they helped or hurt on that host. With its own CPU the median p99 is 6% above 7ebf47e's,
and 14% in the worst pair. That is what we kept. In these runs the CPUs were assigned from outside, so there were eight workers on seven CPUs, where the server now starts seven.
The server's CPU is still 11% higher, and the clients' 5%.

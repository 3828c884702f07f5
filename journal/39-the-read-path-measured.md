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

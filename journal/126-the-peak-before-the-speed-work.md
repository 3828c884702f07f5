# 126. The peak before the speed work

These are the figures to improve on, now that builds have several files to a unit. They also check that the anchors, the keyed ids and protocol 6 cost the main job nothing.

`bench/scripts/yardstick --warmup 12 --seconds 10` at dc62653a, three times, in the default release build, with the server on 8 of 32 EPYC cores of a virtual machine. No answer was wrong.

| | Carried | Done, % | Edit p99, ms | Server µs | Client µs |
|---|---|---|---|---|---|
| `yard` | 3 of 3 | 100 | 4.1, 3.9, 6.0 | 83-94 | 191-212 |
| `yard` at 36d08ce0, in turns | 3 of 3 | 100 | 4.9, 5.1, 5.0 | 86-91 | 195-208 |
| `share` | 2 of 3 | 100 | 66\*, 11, 11 | 157-179 | 393-472 |
| `spatial` | 0 of 3 | 100-108 | 73, 25, 2,013 | 182-188 | 419-433 |
| `keys` | 0 of 3 | 96-105 | 1,208, 2,416\*, 973 | 190-213 | 491-499 |
| `roam` | 0 of 3 | 82-86 | Behind | 236-251 | 365-376 |
| `tangle` | 0 of 3 | 72-77 | Behind | 263-284 | 425-473 |

\* The host withheld more than one CPU. Over 100% is a backlog of the warm-up that was done in the measured time.

Only `yard` was run in turns with 0.4.0. The other five were not, so these runs do not show whether they have changed.

## The gate

Its first whole run had no cache, and shared the machine with seven other builds and test runs. It took 1,544 s, and none of its tests failed by chance.
Three things failed every time: a test that still looked for names in `/health`, a missing `#include` that the unity build hid, and two findings of the linter.

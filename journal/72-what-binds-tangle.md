# What binds `tangle`

**Problem.** `tangle` [completed 72-84% of peak](44-six-kinds-of-day-again.md), and had never been profiled at full scale. We guessed that the core or the notifier was full.

**Neither is. The server's CPUs are.** These are single runs of 77d232e on a quiet 32-core machine, with the server on 8 cores, for 8 s after 7 of warm-up. That commit has
[the first two changes of entry 73](73-a-run-at-a-time.md), a spare worker on the log's CPU, timers for the stages, and switches. It lacks load control. No answer was wrong.

| | Done, % | Edit p99, ms | View p99 | Rerun, % | Server µs | Core held, % | Notifier, % | Indexer running and waiting for a CPU, % | Mean ms from the log to the reply |
|---|---|---|---|---|---|---|---|---|---|
| `yard` | 100 | 4.46 | 1.21 | 0.01 | 78 | 20 | 1 | 26, 3 | 1.2 |
| `tangle` at 0.7 | 100 | 16.8 | 5.64 | 0.8 | 263 | 45 | 14 | 51, 12 | 3.0 |
| `tangle` at peak | 91 | Over 10,000 | Over 10,000 | 4.2 | 234 | 57 | 16 | 47, 25 | 10.4 |

Eight cores have 235 µs for each transaction at peak. The indexer's share includes most of the notifier's, and some of the core's.
So **`tangle` is not carried, and the core and the indexer are well over a third busy.**

## Where the indexer runs

On a loaded machine it ran for half of the time, was preempted for 16% and waited for latches for 22%. It shares a CPU with a worker of equal weight, so we
guessed that this capped it. One run each:

| The indexer | Spare worker | Done at peak, % | Server µs | Edit p99 at 0.7 | `yard`'s edit p99 |
|---|---|---|---|---|---|
| Among the workers | Yes | 91 | 234 | 16.8 | 4.46 |
| | No | 94 | 216 | | |
| On the log's CPU | No | 96 | 226 | 28.8 | 4.46 |
| | At low priority | 93 | 218 | 33.6 | 4.46 |
| | Yes | 81 | 248 | | |
| A task of the workers | Yes | 93 | 236 | 17.3 | 5.11 |

None carries the peak, so the indexer stays where it was. A force took 0.71 ms while the log had its CPU to itself, and 1.0 to 1.4 otherwise.

## What is left

In a flat profile of 7033d84, of 4.9 cores, sending took 0.86, finding versions of pages about 0.45, and copying and building pages 0.37.
Waits will be short only once those take less. These were reasoned, and not built:

- **Posting notices on the workers, during the force.** It would end the notifier as a stage, but save no CPU. A copy that is tracked meanwhile would need its notice from the tracker.
- **A thread for the core.** Its hottest functions are plain look-ups in the lock table, which suggests lines that move between processors. But the core, the indexer and the log do not fit in one CPU.
- **Preempted holders.** At peak the cleaners mostly waited for a CPU five times as long as they ran, and they take mutexes that the indexer needs.

# Beside the first release

**The question** was what the rebuilt read path, workers and page store gain together, at full size.
The first release's own figures, for every target, are in `docs/performance.md` at `1af5ea3`.
These figures are from before [the core's latch was reworked](72-a-core-that-nobody-waits-for.md).
[The last measurements](74-the-last-measurements.md) replace them.

## `yard` lost

`1af5ea3` and `8eb31ca` took turns on one machine, with 2,000 clients and 20 million objects. Runs
lasted 4 to 6 s. The host withheld CPUs in the second turn, and somewhat in the release's third.

| | `1af5ea3` | `8eb31ca` |
|---|---|---|
| Peak: edit p50, ms | 1.25, 1.31, 1.31 | 1.41, 1.80, 1.31 |
| Peak: edit p99 | 3.3, 3.4, 3.1 | 3.5, 5.0, 3.0 |
| Peak: server CPU, µs | 63, 65, 64 | 100, 123, 92 |
| Peak: client CPU | 150, 151, 154 | 182, 213, 171 |
| Twice peak: edit p99 | 3.4, 8.9, 4.6 | 5.6, 22, 9.7 |
| Three times: edit p99 | 5.9, 115, 22 | Seconds, in all three |

One cause was found and [fixed](51-what-a-copy-is-worth.md) in `84e8b93`: clients gave up their
catalogues, most of all in the second turn. Server CPU at peak was still 100 µs afterwards.

The rest is not explained. Workers take 60 to 70% of the server's CPU, the cleaners 8 to 11%, and the
absorber, which is new, 6%. No function of ours has over 2%. With the host withholding CPUs, 7% went to
spinning on a mutex in the kernel, probably that of the shared `epoll`.

| Tried, one run each | Peak: p99; CPU | Twice: p99; CPU | Three times |
|---|---|---|---|
| Eight workers on one queue (kept; the best turn above) | 3.0; 92 | 9.7; 81 | Stalled |
| Six workers on two queues, slower to wake one another | 3.4; 89 | 12; 76 | Stalled |
| Five workers with a queue each, spinning for 5 µs | 4.1; 80 | 35; 64 | Stalled |
| Five workers on one queue | Host too busy | 7.1; 76 | Stalled |

Less sharing saves CPU and costs p99, which matters more. Even the cheapest stalled at three times peak
with CPUs idle. So the next thing to try was less work under the core's latch, whose holder can now lose
its CPU to a cleaner. The release's core had a CPU of its own.

## `roam` and `share` gained

| | `1af5ea3` | `84e8b93` |
|---|---|---|
| `roam` at 0.15: edit p99 over the floor's | 14, on another machine | 3.5 |
| The same: edit p50 over the floor's | 2.5, likewise | 3.4 |
| The same: server CPU over the floor's | 4.7, likewise | 3.8 |
| `roam`, 200 clients: round trips; KB | 7.6; 64 | 1.6; 28 |
| `share`, 200 clients: round trips; KB | 5.6; 180 | 1.2; 3.7 |

**The wrong guess** was that the cost lay in the messages. A fifth of the round trips left four fifths
of the server's CPU. One reply now touches dozens of pages, each a few memory misses, and each must be
tracked. Neither profile was carried at peak then; `share` now is.

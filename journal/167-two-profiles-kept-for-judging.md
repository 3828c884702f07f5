# Two profiles kept for judging

The speed work is measured on six profiles, so its gains could be fitted to them. `refit` and `review` were written
from the commit "Record where an edit's time goes at peak", without sight of that work. Nothing is to be tuned on them.
[Benchmarks](../docs/benchmarks.md#the-traffic) defines both.

## Choices

- `refit` has the creates, erases, growth and bursts. A sheet lists each piece's checksum, which catches a stale piece
  more surely than a sum. The audit counts each file's objects, which catches a lost erase.
- `review` has the contested assemblies and the sleepers, and needs no model of its own. A sleeper's bytes are held in
  a relay. Its library keeps running, so this is silence as the server sees it, and not a stopped clock.
- A writer may wait 0.525 s for a silent client, so one p99 over the whole run could measure only that promise. Judging
  p90 would hide real tails. The naps follow a fixed schedule instead. What is due in the second after one begins has
  a limit of 1 s, and the other three quarters keep the usual limits. A client that ever sleeps is left out.

## A wrong guess

I expected sleepers to hold up those who write in their zone. In two runs with 12 measured naps nobody else waited over 33 ms.
Under 1% of views were served from the cache alone, so a sleeper probably held little that needed a callback.
`review` now also reads quiet catalogue parts, and one edit in 400 changes one. The longest wait near a nap was then 209 ms.

## Before the speed work

5 million objects, 500 clients, 2 server CPUs, forces of 0.35 ms and load 0.12, for 6 s. One run each, on a busy machine.

| | Edit p50 | Edit p99 | View p99 | Round trips | Sent | Rerun | Server CPU | Client CPU |
|---|---|---|---|---|---|---|---|---|
| `refit` | 3.7 ms | 8.0 ms | 1.8 ms | 1.92 | 13.7 KB | 0.28% | 217 µs | 378 µs |
| `review` | 2.1 ms | 3.9 ms | 1.5 ms | 1.47 | 22.6 KB | 0.33% | 212 µs | 406 µs |

No run had a wrong answer or a failure. One run of the first `review`, at load 0.2, had two seconds of waits near 500 ms,
spent in exchanges and not in locks or callbacks. The same seed did not repeat it, and its cause is not known.

# 119. Begun work first

## The problem

In overload, or after a pause, `keys` could fall to a tenth of its rate and stay there. Workers gave fresh work a fifth of their time, however much begun work waited. A first fetch is under a fifth of
a transaction's cost, so that admitted everybody, and updates then queued while they held locks. A split of the busy leaf gives way to any holder that is 30 ms late, so it always lost. The leaf grew, and each bind cost more.

## Options

| | Change | Commit |
|---|---|---|
| A | While there is news, a worker starts fresh work only once in 5 ms | 5b964a7d |
| B | A split waits 0.9 s for each holder | 550bf8e1 |
| B′ | Likewise, but only while the workers have a backlog | 6eda7b52 |

## Method

A virtual machine of 32 EPYC cores, with the default release build. Each pair of builds alternated three times. Three loads ran side by side, each with 3 cores for the server and 7 for the clients:

```sh
bench/scripts/yardstick --objects 10000000 --clients 1000 --memory 4GiB --force-ms 0.35 --load L --warmup 6 --seconds 26 --pause 3 \
  'keys --view-share 0.1 --checks 1 --check-rate 75000'
```

The server's capacity there was about 0.75 of peak. No answer was wrong in any run.

## Results

Edits done, as a percentage of those offered, and the server's CPU for a transaction:

| Pair | | Load 0.6 | 0.8 | 1.0 | µs at 1.0 |
|---|---|---|---|---|---|
| First | Neither | 23, 55, 100 | 18, 16, 17 | 17, 13, 13 | 2,356-2,993 |
| | A and B | 102, 92\*, 100 | 77, 66\*, 86 | 61, 53\*, 67 | 555-687 |
| Second | **A** | 101, 102, 100 | | 62, 72, 72 | 519-593 |
| | A and B′ | 100, 100, 100 | | 66, 69, 74 | 506-562 |
| Third, with forces of 5 ms | **A** | | | 75, 80, 84 | 442-489 |
| | A and B′ | | | 77, 80, 83 | 446-482 |

\* The host withheld 1.3 CPUs.

Without A, 8 of 9 runs collapsed. With it none did, and each held its capacity to the end. At a load of 0.5, waits were normal 17, 11 and 15 s after the pause with A, and 12, 9 and 14 s with A and B′.

B has a cost. On an idle server, beside updates that were slow by themselves, a single insert took up to 1.76 s in place of 0.03 ([120](120-testing-ordinary-transactions.md)). B′ mended that, but needed a signal from the workers to the core, and a new exception among the promises about waiting.

**A is kept alone.** Beside it B′ gained nothing in throughput. It cut reruns with slow forces from 2.3-3.3% to 2.2-2.7%. B was not measured by itself here. In an earlier trial on ten cores it recovered from 2 pauses of 3, and A from 2 of 2.

## At full size

With 8 cores for the server, 2,000 clients and 20 million objects, the collapse did not show on this machine, so these runs show only that nothing was lost. Seconds until the backlog of a 3 s pause was gone, by the edits in each second:

| Load | Neither | A and B |
|---|---|---|
| 0.6 | 4, 4, 4 | 4, 4, 4 |
| 0.9 | Never (the host withheld 6.9 CPUs), 11, 8 | 9, 8, 8 |

In one of the first six runs and two of the second, a later second had a high p99, for a reason that was not traced.

## Open, and wrong guesses

- The guess was that both changes were needed, and that full size would show it best. Neither held.
- With a tenth of the clients 30 ms away, no run ended within the 75 s that it was given, with A or with A and B′. Distant clients warm their caches slowly, so this may say nothing. That case is **not measured**, and B′ may yet pay there.
- Recovery still takes the pause times the load, over the spare capacity. Only less CPU for a transaction shortens that.

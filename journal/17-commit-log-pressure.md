# Commit log pressure

**Problem.** A disk that forces 500 times a second cannot force each of 4,000 commits. The baseline
already had group flush, so we reproduced the failure with a build that takes one record a flush.

All figures are from separate machines. The disk was capped at 200 MB/s, shared by log and pages.
The cap counts a forced write as two operations, so we ran it at 500 forces/s and, literally, at 500
operations/s.

| At 500 forces/s | Edits/s of 4,000 | Edit p99 |
|---|---|---|
| One flush for each commit, 30 s | 398 | 35 s |
| Baseline `f7d88ec`, no checks, 60 s | 3,504 | 31 s |
| `88ad5a3`, with checks, 10 minutes | 3,897, in about 220 flushes/s; log level at 2.0-2.4 GB | 94 s |
| The floor | 4,004 | 90 ms |

At 500 operations/s it did 3,700 commits/s for six minutes, and then 2,000 as the page file grew to
24 GB and nearly filled the disk.

A group is whatever arrived during the last flush, with no timer, so it sizes itself: two commits on
a fast disk, and some 70 at the literal cap.

**T6 is missed, but not by the log.** `strake status` showed 700 of 702 lock waits on one top
assembly. Even the floor's median edit takes 40 ms on that disk, and that object
[needs a turn every 43 ms](15-certification-stalls.md#what-the-first-cure-left). The cleaner's own collapse on
this disk, and its cure, are in [cleaning pages](06-cleaning-pages.md). That cure has a price that
we underrated: with long views the page file reached 19-37 GB for 4.3 GB of pages, where it had
levelled at 14.

## Overload (T11)

With the server on 2 cores and 153,000 transactions a second offered:

| | Best | Under overload | Waits recover after a 1 s burst |
|---|---|---|---|
| Baseline | 50,900/s | 99% | 5 s or more |
| `88ad5a3` | 55,600/s | 99%, in 7.6 GB | 3-6 s |

Each client has one transaction open, so the excess waits in the clients. The server's own refusal,
after 512 MiB or 1 s of waiting commits, is exercised by the simulator and not by this run.

## Power loss at peak (T8)

| 10 million objects | Returning client's first commit | New connection's | Edit p99 back to usual |
|---|---|---|---|
| Baseline, no checks | 1.7-2.7 s | 7.4 s | 31 s |
| `d8edd6d`, before the fix to the hot queue | 0.3-1.3 s | 2.6 s | 46 s |
| `2dffca9` | 0.8-1.8 s | 6.2 s | 9 s |

Caches survive: the server sent no more pages in the 11 s after the restart than in steady state. We
did not find why a new connection takes 6 s; it competes with 2,000 handshakes.

`morning` on one machine peaks at a p99 of 4.8 s while the caches fill, and has settled by 20 s. The
baseline was still stalled when its 15 s ended, and on separate machines after 45 s.

## Since then

T6's long forces came from [the disk's ration](22-a-disk-with-a-ration.md), and the slow new connection
from [the handshake](08-threads-of-the-server.md). Under a 30 s overload, waits recovered in 14 s
(`a569b45`), and in 9 s with [relays of writers](23-relays-of-writers.md); the floor takes 2.

At 20 million objects, T6's 24 GB disk ran short after six minutes, and the store never recovered though
snapshots expired. It stopped hurrying only after a step with nothing to do, which never comes under
load (`ccc44e6`).

T6 is now [met at full size](22-a-disk-with-a-ration.md#at-full-size). For T11, two cores did 7,786 edits a
second at best, and 7,216 when offered 24,000 (`d1600b8`). A separate client's waits were back to usual
11 s after the overload ended, one more than the target. The overloading clients work on through their queues
for some seconds, and their audit then overlapped the recovery.

## What recovery from overload is made of

We repeated it on one machine with a profile of every 3 s: the server on 2 cores, four times peak for 30 s,
and 200 other clients at a tenth of peak throughout. Times count from the overload's end.

| | Busiest | The 200 clients' edit p99 on `046a0b7` | On `9b1c124` |
|---|---|---|---|
| To 5-6 s: the hot object's queue drains, and the 200 catch up on 25 s of their own arrivals | The one network thread, 0.93 of a core | Seconds | Seconds; 5.2 ms in the sixth |
| Then the audit: eight scans, flat out | The same, 0.9 | 13-23 ms, until 14 s | 7-14 ms, until 10 s |
| Afterwards | | 3-5 ms | 2-4 ms |

So the overload itself was over in 6-7 s, and the rest was a second load. But scans were meant to yield,
and did not: each hop through the network thread waited for a slice of every scan. Eight scans beside
a tenth of peak, on 2 cores, timed in turn:

| Option | Edit p99, ms | Asking view p99, ms |
|---|---|---|
| As it was | 11.0, 11.5 | 4.7, 5.2 |
| Scanning threads at a lower priority | 14.7 | 8.1 |
| One slice of one scan between polls (`9b1c124`, kept) | 6.0, 6.7, 8.0 | 1.7, 1.9, 2.4 |
| Both | 8.9, 7.3 | 3.5, 3.5 |

The lower priority was our first guess, and made things worse. The profile also showed a quarter of
the two cores idle while the network thread was full. With a second one (`9d91193`), edit p99 at peak on
2 cores was 117 and 193 ms, against 5,100 and 2,900. On 4 cores a third made no clear difference.

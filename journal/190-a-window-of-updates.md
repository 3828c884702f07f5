# 190. A window of updates

## The problem

[Heavy](147-one-admission-control.md#what-two-cores-hid) `tangle` reran 24-33% of its edits, and the cause had not been found.

```sh
bench/scripts/yardstick --objects 10000000 --clients 1000 --memory 4GiB --force-ms 0.35 --load 1 \
  'tangle --view-share 0.1 --checks 1 --check-rate 75000'
```

The server had 4 cores of a shared Xeon, and the clients 10. Every figure is one run, and no answer was wrong. Temporary counters in the core gave each second's losses by cause.

**It has two stable states.** Two runs of the same code and seed did 71% with 34% rerun, and 100% with 1.8%. A pause of 2 s moved the second into the first state.

| A second of | Open updates | From the first message to the commit, ms | Log, ms | Wait at the gate: begun; opening | Deadlocks | Overruled |
|---|---|---|---|---|---|---|
| Calm | 18 | 2 | 2.5 | 0.1; 0.1 | 40 | 0 |
| After the pause | 220-590 | 25-50 | 16-32 | 2-5; 70-140 | 320-530 | 95-525 |

The gate's hand-over was the suspect, and is innocent: the 40 ms that messages waited were those of openers, as intended. The fault is that giving way bounds nothing.
Opening an update costs the core a few microseconds, and the rest comes later. So whenever no begun message happened to be parked, eight more were let in. Five engineers share each area, and with all five open at once they conflict.

## Options

At 1.5 times that load, in a second of the steady state:

| | Commits a second | Rerun | Log, ms |
|---|---|---|---|
| As it was | 4,656 | 17% | 15 |
| The gate lets openers in while fewer than 64 updates are open | 4,596 | 4.1% | 6.7 |
| The same, with 32 | 4,320 | 3.1% | 3.4 |

Yet the whole runs with a limit still reran 10% and 17%. In their last second, 350 to 600 were open again. A parked opener blocks its session's answers, so anything that the session was sent let it in, and any session's end let them all in. Which of the two acted was not traced.

**So the line moved into the core.** The message is taken in, and only the update's first lock waits. That deletes the gate's second line and its four rules, and puts the decision under the simulator.
An update that has disclosed cached reads may wait too, and starts as soon as anybody waits for it.

| How to size it | |
|---|---|
| A fixed number | It throttles clients that think or are a few milliseconds away |
| By each exchange's delay at both ends ([entry 147](147-one-admission-control.md#a-window-on-queueing-delay)) | Not built again. It needs a field in each message, and takes jitter and a slow client for overload |
| By the share of reruns | Not built. One contested object would narrow it for everybody |
| **By the average number of messages that wait for the core** | Kept. It is Little's law on a wait that was measured already |

With that, and a least size of 64, the whole run at 1.6 times the load did 5,300 to 5,600 commits a second and reran 8.8%. The quicker indexing of a group came in between, so the gain in rate is not the window's. The least size is now 48.

## What went wrong

- **The first controller oscillated.** It doubled whenever the queue was short, and dropped by half of any excess. In a model with updates that spend 25 ms elsewhere, the core was busy for 72% of the time, since updates that are let in by bursts come back in bursts.
  It now narrows by a sixteenth at most, and does not double for 200 ms afterwards. That gives 95-98%, and `WindowUnderLoad` is the model.
- **A seat lasted until the commit was visible.** An earlier study had warned of that. Most of `yard`'s edits come in one message and cannot be held back, yet they filled the window.
  At full size and four times peak, 81-82% was done against 86% before, and exchanges had a p99 of 350-450 ms. A seat now ends at the log.

## Where it stands

One run each at "Merge a sole holder's ranges in place", which also has [entry 191](191-false-turns.md) and others' work on the store and the caches.

| | Result | Before |
|---|---|---|
| Heavy `tangle` at four times the load | 5,900 edits a second, 7% rerun, and 0.13 CPUs idle | 2,860 and 34% at its own load, once it had collapsed |
| Heavy `tangle`, paused for 3 s | 5.7% rerun. The backlog was nearly gone when the run ended, 11 s later, so **10 s is missed** | Not normal 8 s after a pause of 2 s, with waits for locks of 7 s |
| Heavy `spatial`, paused for 2 s, before seats ended at the log | Normal after 4 s | |
| Heavy `yard` at four times the load, with no design checks | Carried, with an edit p99 of 8 ms | |
| A quarter of full size at its peak, paused for 3 s: `tangle`, `keys`, `roam` | Normal after 4, 6 and 6 s | 7, 10 and 12 s |

Heavy `tangle` has only a third of its CPU to spare, so arithmetic alone allows it about 9 s. The other three profiles were not paused again, and no cluster was run.

**The core's CPU hardly moved.** `keys` takes 60 to 70 µs an edit there, which is 25 to 28% of a CPU at peak. Merging a sole holder's ranges in place took granting from 21.5% of the core's samples to 18.6%, in one pair, and the whole did not fall.
What is left is flat: no function has over a tenth. A table of our own for the locks, with prefetching, was not built. Its lookups are about a fifth of the core, and so about 1% of the server.

## What is left

The workers' backlog stays outside `core/admission`. It acts before a message is read, and also holds back views, which never reach the core. The jam line stays too: the window does not count stalled updates for long, or one page would close the door to all.

# Certification stalls

**Problem.** On the baseline a design check holds S on each file that it scans, and a thinking
engineer on a top assembly. Writers wait for them, readers queue behind the writers, and each
client's later work queues behind that. `yard` did 949 edits/s of 4,000 with checks and all of them
without; `stall` did 800 either way.

**Cure.** Views read snapshots. An update's locks can be overruled after a patience. Claims are for
those who must not lose. We extended overruling to X locks, which the first design had not: a
thinker who has already written would otherwise block a writer for as long as it renews its lease.

| | Baseline `f7d88ec` | After | Floor |
|---|---|---|---|
| `stall`, one machine: edits/s; edit p99 | 801; stalled | 4,037; 6.0 ms (`yard`: 7.5) | 1.1 ms |
| T4, separate machines: edits/s; thinkers saved | 489; 996 of 1,371 in 60 s | 4,002; all 23,618 in 20 minutes (`d8edd6d`) | |
| T4: edit p99; longest hot edit | 61 s; 61 s | 60 ms; **7.3 s** | 19 ms |
| T4 again, on `88ad5a3` | | The check and all 23,436 thinkers finished; **3.4 s**; **44 s** | |
| T5: a check's speed, idle; at peak | Not timed unpaced: at peak it stops the writers | 5.07; **2.31** million objects/s | |
| T7: a writer's wait for a silent cache; a silent lock | 0.28 s; 8.3 s | 0.2-0.44 s; 0.46 s | |

The 20-minute check read 120 million objects on one state, first time, in about 110 MB.

## What went wrong on the way

**The lock table woke everyone.** One run at peak fell to 900 edits/s with the core busy. The
profile was `ObjectSet::overlap`, `conflict` and `holders_blocking`: every change to the hot page
woke all its waiters, and each rescanned every holder. A waiter now watches one blocker.

**Readers joined the writers' queue.** A rerun locked for update whatever object it had lost over,
which stops 200 writers of one assembly from deadlocking again and again. But an overruled *reader*
did so too, with doubled patience. With a tenth of the clients 40 ms away, the hottest object's queue
grew without end, and the near clients' edit p99 reached 2-6 s on separate machines. Since `ef59714`
only an object that the attempt wrote is locked early, and that p99 is 52-86 ms (361 in one run).

## What the first cure left

**T4 got worse after it first passed.** `012139c` made `--memory` a true bound and saved the cleaner
on a slow disk, by writing old versions out instead of keeping their redo in memory. With a
20-minute snapshot that writes 1.8 bytes of pages for each byte of log, and the page file grew to
22 GB of the 24 that the machine had. Before it, the same run used 14 GB of disk but 9.8 GB of
memory. How much of the 3.4 s is the nearly full disk has not been separated. With 10 million
objects, where the redo fits, edit p99 was 47 ms and the longest hot edit 1.7 s.

An object still takes one write at a time: a batch of readers, then a flush. At 23 writes a second
that allows 43 ms a turn. Past that, on a slow disk or a saturated network, the queue grows; we
infer that this is the 7.3 s hot edit. Two cures were considered and not built. Letting several
writers pass for each batch of readers would gain a factor of two at most. Releasing locks when a
commit enters the log would take the flush out of the turn, but breaks rule S1 as it stands.

A check's speed at peak was measured with the clients short of cores, and has not been profiled.

## Since then

[Old redo stays in the log](20-old-redo-stays-in-the-log.md), and [writers go in
relays](23-relays-of-writers.md). On one machine (`7556651`), 20 minutes of `stall` had a longest hot
edit of 0.51 s and a page file level at 15 GB. Edit p99 was 4.5 ms in the median second, and over 20 ms
in 29 seconds of the 1,200. Twenty-five of those came together, and put the whole run's p99 at 28 ms.
Views were as slow as edits then, and other work on the machine was freeing disk space, so we suspect
the machine, but took no profile in time. A check at peak reads 2.85 million objects a second.

We repeated those 20 minutes on `4001410` with a profiler running throughout, and builds and the simulator
on four other cores. The spell did not come back: edit p99 was 3.4 ms, against 2.5-3.5 in `yard`, the worst
second's was 27, and the longest hot edit took 86 ms. A check at peak read 4.4 million objects a second.

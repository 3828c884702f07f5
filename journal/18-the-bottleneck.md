# The bottleneck, as it moved

Edit p99 in `yard` at peak on a quiet 32-core virtual machine, where a memory miss costs 430-690 ns
and waking a thread 13 µs. The floor is 1.0-1.2 ms.

| Step | What the profile showed | Change | Edit p99, three runs |
|---|---|---|---|
| First run (`c8807a8`) | Clients at 175 µs a transaction, mostly memory misses | | 7.0, 13, 22 |
| `9327bb3` | | Prefetch a page's slots; huge pages | 13, 22, 151; client CPU down 4% |
| `c152fb6` | Huge-page faults on the log thread, 9% of the server's CPU; the cleaner's writes ahead of the log's | A thread touches memory ahead of the heap; small, paced cleaner writes; no S locks for a commit that logs at once | 3.5, 3.7, 4.9 |

The last row's changes were timed together, and on another host than the first two rows.

**Wrong guesses.** Huge pages alone did not help the tail, and each fault now took up to a
millisecond. Prefetching was meant to save a fifth of a client's time, and saved a twenty-fifth.
And our first way of recording changes only for shared pages dated the record from the start of the
flush group, which could refresh a copy wrongly; the simulator failed 9 of 1,200 seeds before it was
committed.

## Headroom

`yard` without checks, the server on 8 cores and the clients on 24. Each row is one run of 10-36 s, on
a host whose noise alone can double a p99. Each stage of a commit was timed inside the server.

| Step | What the profile showed | Change | Load | Server µs a transaction | Edit p99 |
|---|---|---|---|---|---|
| `fe75db9` | The log's thread wrote, indexed and published in turn. The core took 0.9 of a CPU, and hopped between five | | 3 | 53 | 20 |
| `2e92b56` | | Index beside the next write. A busy core stays on its own thread | 3 | 54 | 31; two more runs collapsed |
| `35cedeb` to `9a4b196` | The allocator took a tenth of the server, and compaction a third of the page writes | [The log's tail stays in memory](21-memory-that-stays-put.md); [compaction folds](20-old-redo-stays-in-the-log.md); a page is cached as built only at its second read; a committer builds its pages while it waits | 3 | 49 | 6-13 each second, until the heap was purged |
| `519212e` | Purges of the heap | One size for full pages; cleaners at a lower priority | 3.5 | 43 | 14 |
| `307792e` | Hundreds queuing for one object | [Relays of writers](23-relays-of-writers.md) | 4 | 42 | 94, from 6,300 |

**Scheduling.** Eleven busy threads share 8 cores, and a cleaner that holds one for a time slice
delays every request behind it. Within one run we tried four settings for ten seconds each.

| Setting | Edit p99 in each second |
|---|---|
| All alike | 10-26 |
| Cleaners in the idle class | 10-14, but a busy machine would starve them while they hold locks |
| Also each thread pinned | 7-155 |
| Core and log in a real-time class | 12-350: they starve a network thread |

We took a middle way, a niceness of 8.

**Wrong guesses.** We expected the core's own thread to take over under load, and it ran a seventh of
the time: others had always borrowed the core again before it woke. Reserving the core for it gained
nothing by itself, as the core was not yet the limit. We also expected fewer client processes to save
wake-ups; two in place of eight collapsed at four times peak.

## The clients, and then everything at once

At 3.5 times peak the server used 5.1 of its 8 cores, and the clients 18 of their 24. Two thousand
caches in one machine are all cold in its processor, so the clients came first.

**The host decides more than any change below.** Its other tenants come and go. A fixed loop took
0.6-0.7 ms when they were quiet and 0.8-1.05 when they were busy, and a memory miss 320 ns against
420. The same code (`3385149`) passed a 10 s run at 6 times peak in the first state, with 25 µs of
server CPU a transaction, and fell behind at 4.5 in the second, with 37. We lost a quarter of an hour
to comparisons that measured only this, and then timed that loop beside every run.

| Change | What the profile showed | Timed alternately against its parent, three runs each |
|---|---|---|
| A waiting thread reads its own reply, and idle connections skip ticks (`ad9e12e`) | Two wake-ups for each exchange | Client CPU 160, 147, 151 µs against 172, 153, 160. Edit p99 at 3 times peak no different: 73, 8.7, 9.4 against 14, 9.2, 9.7 |
| The client's memory misses overlap (`3385149`) | GCC had deleted our loops of prefetches, which explains the wrong guess above | Client CPU 136, 138, 153 against 163, 139, 154: hardly a gain |
| Threads trim their heap caches less often (`f23f3d9`) | jemalloc did so at every message, and took a ninth of the network threads. The change halved that | One build, with the setting switched: server CPU 49.7, 47.8, 47.9 µs against 53.5, 50.3, 50.0. Edit p99 no different |
| The core hands on its output every 200 µs, and takes forces first (`a94b542`) | Near saturation a tenth of the messages waited 3.7 ms for the core, in convoys | Edit p99 at 3.5 times peak 11, 36, 10 against 27, 772, 23. `storm` no different |
| All of them (`4001410` against `214a1d5`) | | At peak, edit p99 3.7, 3.8, 3.9 against 4.3, 4.1, 5.2, and client CPU down 12%. At 3.5, which is that machine's edge, **2,550, 24, 1,678 against 18, 419, 277**. Its host held the cores back in five of those six runs, so a loss is neither shown nor ruled out. At 0.2 (`eb06132`), 3.4, 3.1, 3.5 against 8.9, 4.1, 3.6, and client CPU down 30% |

**Tried and dropped.** All are single runs, so they show only that there was no large gain.

| Option | Result |
|---|---|
| Six network threads in place of five | `storm` at 4 times peak was carried, with a view p99 of 18 ms. In `yard` the threads' wait for a CPU doubled |
| Seven or eight, with no spinning in the core | Fell behind wherever it was tried |
| Cleaners in the idle class | The network threads' wait for a CPU fell from 0.6 cores to 0.1, and the cleaners' rose to 1.0. No more was carried |
| [Longer relays](23-relays-of-writers.md) (`a9df80f`) | No faster recovery from a stall |

**Where the time is now.** A commit's stages inside the server, as means in µs on a quiet host:

| Times peak | To the core | Core | Log queue | Force | Indexing | Core again | To the network, and sending |
|---|---|---|---|---|---|---|---|
| 5 | 59 | 11 | 118 | 180 | 71 | 53 | 86 |
| 7 | 223 | 10 | 213 | 201 | 136 | 129 | 214 |

At 7 the network threads take 3.6 cores, the core 0.66 besides its spinning, the cleaners 0.7, and the
log and its index 0.5. The clients take 19 of their 24. So three things fill up together: five network
threads, the one core thread and the clients' machine. Past that, the hottest object's turn outgrows
its 6 ms, and waits go from milliseconds to seconds.

Half of a network thread's time is the kernel, and waking the client over loopback is nearly half of
that. TLS is a seventh. The core's profile is flat: no line has 4%. In `storm` nearly every
transaction is an exchange, which costs the floor 37 µs where it costs Strake 53-67, and the network
threads fill first. Splitting the core by page was not built, since the other two would then be the
limit.

## The scheduler, and then the core

The host was busier still: the fixed loop took 1.1-1.5 ms. Timing the stages again at 4 and 5 times peak
showed two things. Runnable threads waited for each other's CPUs, which [has its own
file](25-a-cpu-for-each-thread.md). And a message waited 2.4 ms for the core on average, against 0.3 for a
network thread. We had taken the core's idle spinning for slack. It had none: a commit cost it 30 µs, nearly
all in memory misses, even on what it had written a millisecond before.

| Change | Share of the core's time, before and after | Timed alternately, three runs each |
|---|---|---|
| A busy core puts off waking network threads, and warms the next message (`1b6d719`, `1c3de3e`) | Waking 7.1% and 2.5%. First touch of the session 2.2% and 0.4%, for 2.6% spent warming | Offered 5 times peak on a cold server: 13,700, 11,400, 11,600 edits/s against 9,600, 11,500, 10,300 |
| Warm a group's locks before their release, keep tables compact, and skip a queue (`3c03fe9` to `046a0b7`) | Releasing locks 7.7% and 4.1%. Disclosures 8.3% and 7.1% | **No gain** at 3 times peak, where the core is not full: edit p99 14, 7.0, 8.4 against 8.7, 6.8, 7.0 |
| Everything (`9d91193` against `e3389c6`), on a contended host | | Edit p99 at peak 4.5, 4.3, 3.7 against 6.6, 6.0, 8.1. `storm` at 2 was overloaded for both, with edit p50 69, 90, 53 against 570, 990, 344. `yard` at 3.5 too: 12,500, 12,300, 13,800 edits/s against 13,000, 12,600, 12,900 |

Offered 6 times peak just after a restart, `b224833` did **13,800 and 14,600 edits a second against 15,900 and
15,400** for `e3389c6`. In one warm server at 5, pinning gave 15,700 against 13,900. So the ceiling has not
clearly moved. What has improved is the waits below it.

Five minutes with checks passed at 3 times peak, with edit p99 9.2 ms. An earlier run with a shorter warm-up
failed, on a stall in its first 8 s. At 3.5 there were 6 stalls of over a second. They turned out to be
[the cleaner's](26-the-cleaner-was-the-limit.md), and after those came [the network threads](27-any-thread-sends.md).
It is now [the cleaner again](28-an-even-cleaner.md), and the disk.

**A lone check** reads 3.5-5.5 million objects a second, and `e3389c6` 4.3-4.9 between those runs. In a profile at 3.7,
its network thread took 0.85 of a core, the scanning threads 0.35, and the client's two threads 0.67 and 0.55.
With such a check at peak, edit p99 was 5.9 and 7.1 ms against 4.5, so scanning threads that land on a
pinned thread's CPU may cost something.

**A tail that was the benchmark's.** At a fifth of peak, edit p99 was 8-11 ms, though no stage of the server
took over 1. The clients' heaps were still growing, and a fresh huge page takes milliseconds here.
With that memory touched first (`4f1a26d`) it was 3.7. That is no gain for the product, and it is part of the
last row's.

**The clients would not get cheaper.** We ran two builds at once on the same cores, each as half of one run,
which agrees within 1% where runs in turn differ by 10%.

| Option | Client CPU |
|---|---|
| Link-time optimization | No change |
| Prefetching to the second-level cache; touching a page's far end early | 3% more; no change |
| An allocator arena for each CPU, with no thread caches | 16% more |

A cached view costs 38 µs, one that asks for the hot page 127, an edit 259, and the sleep between them 17.

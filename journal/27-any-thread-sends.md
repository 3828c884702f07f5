# Any network thread may send

**Problem.** With [the cleaner out of the way](26-the-cleaner-was-the-limit.md), at 4.7 times peak, 72% of the
slow views came in a sixth of the time. We sampled every CPU, and laid that beside the waits in steps of 40
ms. In some bad steps the clients' CPUs were full. In the others, one or two network threads had no idle time,
for up to 400 ms, while the rest were a third idle. Connections were dealt evenly, so we take it that
those CPUs were slower just then. Sending is two thirds of a network thread's work.

| Option | For | Against |
|---|---|---|
| Each connection on one thread (`969cfc7`) | No shared queue | The slowest CPU sets the tail |
| Moving connections between threads | The same | Not built: it could not follow spells so short |
| One Asio context for all threads | The least code | Not built: each hand-over of the wait for sockets is a wake-up, and that costs 15 µs here |
| **Sockets stay put, and sending is shared through strands** | A slow thread sheds most of its work | 5-8% more server CPU |

Timed alternately on one machine, with the same store, as edit p99 and view p99 in ms:

| | One thread | Shared (`aa214b3`) |
|---|---|---|
| `yard` at 3 | 7.6, 2.0 | 6.2, 1.5 |
| `yard` at 4.2 | 16, 4.9; 11, 4.2; 22, 10 | 12, 3.9; 9.2, 3.0; 10, 3.5 |
| `storm` at 2 | 16, 6.0; 14, 5.4; 369, 327 | **28, 14; 18, 8.9;** 39, 21 |

We chose sharing, since `yard` is the main job. In `storm` all five threads are nearly full, and the extra
CPU tells. At peak, one pair of runs showed no difference.

**What went wrong.** At first the core's thread handed each delivery to its connection (`74dac42`). That was
an eighth of its time, all memory misses, and a core that was full then stayed full. It now posts a turn's
output as one job.

**Tried and dropped.** Settings were rotated every 2 s in one server, and a figure is the median second's view p99.

| Option | Result |
|---|---|
| Two spare senders on the store's CPUs (`34bef69`) | `storm` at 2.3: 18 ms against 361. `yard` at 4.3: 8.1 against 5.4, as they take the cleaners' time |
| The core hands out small outputs itself; warming a connection before use | No clear difference |
| Waking a thread at 1 or 4 waiting jobs for each that is awake, in place of 2 | None |
| A paced callback that rides on a reply is not answered until its turn | None |

**Where the time is now.** At 4.5 times peak no stage inside the server has a p99 over 2 ms, and the clients
fill 20 of their 24 CPUs. A woken client waits 2 ms for one at p99. Offered more after a stall, the server
caught up at 6.1 times peak. In `storm`, 30% of the network threads' time is waking the clients over loopback.

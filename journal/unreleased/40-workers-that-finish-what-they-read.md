# Workers that finish what they read

**Problem.** A fetch went from a network thread to the core, to a dealer, and through a strand to a
network thread again. Each message cost an `epoll_ctl`, one thread did all handshakes, and 32 readers
stood by. Five of eight CPUs could serve requests, and none could help the core.

**Now** a worker reads a message, runs it and writes the reply (`2819852`). Sockets are edge-triggered, so
a message is one read and one write. A frame of up to 16 KiB is encoded on the stack, and sent from
OpenSSL's own record. Threads for the disk start when jobs wait, and end when idle.

## What was measured

The server had 8 CPUs and 400 clients the other 24, over loopback, with 4 million objects. Each figure
is one run of 2 or 3 s, and the options took turns in random order. The host withheld CPUs in many runs, so
only differences that recur mean anything.

**By itself the change lost.** In this first series the old core still served every fetch, behind one latch.

| `yard` | Old threads (`db3a16f`) | Fixed | Fixed, pinned | Shared | Shared, pinned |
|---|---|---|---|---|---|
| Peak: edit p99, ms | 4.8, 3.5, 3.1 | 6.7, 4.5, 4.1 | 6.4, 4.7, 3.7 | 8.0, 8.9, 4.3 | 4.6, 17, 75 |
| Peak: server CPU, µs, median | 62 | 66 | 75 | 84 | 93 |
| 4 times peak offered: thousands a second, mean of two | 117 | 65 | 61 | 62 | 67 |
| `roam` at 0.15: edit p99, ms | 45 | 143 | 126 | 107 | 128 |

"Fixed" gives each connection to one worker. "Shared" has eight workers take turns from one queue. A
thread that found the old core busy left its events there. A worker waits for the latch, and sleeps.

The second series is of `89f03ac`, where a view's fetch does not meet the core.

| | Fixed | Pinned | Six, pinned | Only workers acknowledge | Long spin | Shared |
|---|---|---|---|---|---|---|
| `yard` at peak: edit p99, ms | 7.0, 8.7 | 25, 4.1 | 10, 4.3 | 6.6, 5.5 | 28, 4.0 | **3.2, 3.9** |
| The same: server CPU, µs | 80, 85 | 96, 65 | 92, 71 | 81, 86 | 91, 76 | 81, 83 |
| 3 times peak offered: thousands a second | 75 | 61 | 82 | 79 | **95** | 68 |
| 5 times peak offered | 90 | 87 | 86 | 89 | **107** | 102 |
| `roam` at 0.5: thousands a second | 18 | 16 | 15 | 15 | 16 | 17 |

All but the last column are fixed. "Long spin" is `glibc.pthread.mutex_spin_count=5000`.

The third is of `2f43a31`, with 200 clients and 2 million objects, on a quiet host.

| | As kept: shared | Fixed | No long spin | Link-time optimisation |
|---|---|---|---|---|
| `yard` at peak: edit p99, ms | **3.1, 3.6, 3.5** | 3.5, 4.1, 4.1 | 3.4, 3.8, 4.1 | 3.4, 3.9, 3.5 |
| The same: server CPU, µs | 71, 88, 78 | **67, 79, 71** | 73, 85, 78 | 70, 88, 75 |
| 4 times peak offered: thousands a second | 88 | 101 | 93 | 108 |
| `roam` at 0.2: edit p99; server CPU | 5.4; 366 | 5.6; 310 | 5.2; 364 | 5.2; 370 |
| `share` at 0.3: the same | 8.0; 318 | 5.5; 210 | 5.1; 237 | 5.0; 243 |

**No series shows a gain in `yard` over the old threads,** which ran only in the first. When saturated,
the workers still run for under 60% of the time. Whether the core's latch or the few clients bind
is not known. `strake_core_wait_seconds` would tell.

## What was kept

- **A shared queue.** It had the better tail at peak in all five later runs, though not in the earlier
  ones, and costs 6-18% more CPU (more in the one run of `share`). A worker
  that loses its CPU to the log or a cleaner then holds up one request, and not an eighth of the clients.
  To have fixed workers again, set `workers_per_queue` to 1.
- **No pinning.** It won no run clearly. [Its old gain](../25-a-cpu-for-each-thread.md) came with CPUs set
  aside for the store, and now there is a worker on each.
- **Latches spin for 50 µs.** When saturated, the workers ran only half of the time, and spinning
  carried 19% and 27% more. The third series did not repeat that, but had a better p99 at peak in all three runs.
- **No link-time optimisation.** It saved 1-4% of the CPU at peak, and nothing in the tail.
- **Whoever wakes up to four sessions answers them,** as in the floor. It made no clear difference here.

Past its capacity the server carried no less at five times peak than at three.

## Who goes first

Tasks wait in two lines. Handshakes, fetches of over 32 pages, scans, floods and the later slices of a
large reply wait behind, and get a fifth of a busy worker's time. The line follows from the request alone.
A budget for each client was not built: it would put a client's commit behind others for its last prefetch.

`TCP_NOTSENT_LOWAT` is 32 KiB, and no pages are built while the socket refuses. With a client that asks
for 100 replies of 200 KB and then pings, 21 came before the ping's answer without it, and at most 4 with it.
A closing connection hands the kernel what it can, and no longer lingers for a second.

# 175. A worker borrows the log's CPU

**Problem.** With eight CPUs or more, one is kept for the thread that forces the log ([39](39-the-read-path-measured.md)). In `roam`'s bursts requests queued for a second while that CPU was 70% idle ([127](127-where-the-time-goes.md)).

| Option | |
|---|---|
| Keep no CPU for the log | [It lost before](39-the-read-path-measured.md): every commit then waits for wake-ups at any load |
| Let the cleaners use that CPU | Not built. They need only 0.2 to 0.4 CPUs, and their long writes cannot be preempted on every kernel |
| **A reserve worker there, which is called last** | Kept. It sleeps while any other worker does, so at ordinary loads the log still has its CPU |

The reserve has normal priority. The log's thread has the shortest time slice, and so preempts it on Linux 6.12 or later. A lower priority would help the log on older kernels, but the reserve may hold the core, and must not starve there.

## Measured

`roam` with 8 million objects and 1,000 clients, on 4 Xeon cores with one of them set aside, and forces mocked at 0.35 ms. One build, switched. One run each, in ms.

| Load | Reserve | Edit p50 | Edit p99 | The log phase, p50 and p99 | Server µs |
|---|---|---|---|---|---|
| 0.6 | No | 126 | 1,107 | 1.57, 5.2 | 148 |
| 0.6 | Yes | 4.7 | 520 | 1.57, 5.9 | 157 |
| 0.4 | No | 3.7 | 143 | 1.44, 3.5 | 162 |
| 0.4 | Yes | 3.5 | 13.6 | 1.44, 4.6 | 171 |

**It costs the log phase about 1 ms at p99, and a transaction 6% more CPU,** probably because a server that is less far behind batches less. The gain on 4 cores overstates that on 8, where the reserve adds a tenth and not a quarter.
Where the eight CPUs are four cores' hyperthreads it adds less still. A kernel before 6.12 was not tried.

## Pinning the workers

At four times peak in `yard`, workers were runnable for 1.4 CPUs while 1.7 were idle, which suggested that the kernel wakes them on busy CPUs. So each was pinned from outside, on 4 cores, in `yard` at 1.7 times peak without checks. The runs took turns.

| | Edit p99, ms | View p99 | Workers runnable, CPUs | Idle |
|---|---|---|---|---|
| Left to the kernel | 6.4, 5.2 | 2.3, 1.9 | 0.32, 0.29 | 1.9, 1.9 |
| Pinned | 7.5, 5.6 | 2.8, 2.1 | 0.22, 0.21 | 1.9, 1.8 |

Pinning lost, as [it did before](25-a-cpu-for-each-thread.md). Two thirds of that runnable time remains, and is probably how long an idle virtual CPU takes to wake. Eight cores were not tried.

# A CPU for each thread

**Problem.** At four times peak the server used 5.4 of its 8 cores, and yet a reply's wait for its network
thread had a p99 of 2.2 ms. The scheduler's statistics showed those threads runnable and waiting for half a
core in all. A thread woke on a CPU that another was using, and stayed there until a tick.

The host's speed drifts by more than any of these effects. So we changed the settings of one running
server every 2 s, in rotation, and took the p99 of the second after each change. Each cell is the median of
six such seconds, as view p99 and edit p99 in ms. A column is one run of `yard` without checks.

| Option | 4 times peak | The same | The same | 4.3 |
|---|---|---|---|---|
| Left to the kernel | 4.7, 11.7 | 4.7, 10.7 | 5.0, 11.4 | 41, 79 |
| Short time slices for all but the cleaners | 4.7, 10.9 | | | |
| Long ones for the cleaners | 6.4, 14.3 | | | |
| Cleaners confined to two CPUs | | 4.2, 9.4 | | |
| Cleaners in the idle class | 3.1, 7.7 | | 3.6, 8.7 | |
| Network threads spin for 0.5 ms | | | 6.4, 14.0 | |
| They spin, and yield | | | 3.9, 9.4 | |
| Only they are pinned | | 9.4, 19.7 | | |
| Only the core has a CPU to itself | | | | 11, 24 |
| **Both are pinned, and the store's threads share the rest** | | | | 5.6, 18 |
| That, with short slices for the log | 1.9, 6.7 | 3.4, 10.0 | | 5.4, 15 |
| That, with cleaners in the idle class on any CPU | | 2.2, 6.4 | 2.2, 5.4 | 5.4, 13 |

We chose the row in bold (`aa436dc`). The idle class is a little better, but any other busy process would
then stop the cleaners, and so the commits. Short slices made no difference in the three runs below.

**We expected it to hurt on a shared machine,** and it helped there most.

| Clients | Load | Left to the kernel | Pinned |
|---|---|---|---|
| On other CPUs | Peak | 0.9, 3.1 | 0.9, 2.9 |
| On 12 CPUs, the server's 8 among them | Peak | 3.8, 10.4 | 2.0, 5.7 |
| On all 32 | 3 | 7.9, 20.1 | 2.5, 6.9 |

Timed alternately against its parent on another machine, edit p99 at 2.5 times peak was 688, 7.3 and 18 ms
against 10,200, 19 and 29. At peak it was 10.0, 3.6 and 3.9 against 7.6, 3.9 and 4.1, and p99.9 was **13-15 against
17, 6.3 and 7.7**. That host held its cores back in the first pair, and more for the parent in the others.

**At peak it changes little.** When T1 was missed on the busiest host, we suspected the pinning, and rotated
again. Edit p99 in the median second was the same without it:

| | Left to the kernel | Pinned | Short slices for the log | The log also on the core's CPU | The log on any |
|---|---|---|---|---|---|
| `yard` | 3.7 | 3.7 | 3.4 | 3.7 | 4.0 |
| `storm` | 5.4 | 5.2 | 4.7 | 5.8 | 6.9 |

The clients, whose code had not changed, were taking 170-190 µs a transaction in place of 138.

A profile at peak (`9d91193`, 7 s on a new model) shows no thread that is full. The server's cores were 73% idle
in `yard` and 59% in `storm`, and the clients' 77% and 69%. The largest items were the kernel's waking of other
threads, at 22-29% of the network threads' time, and the clients' memory misses. Edit p99 in those two runs
was 12.6 and 3.5 ms. A profile of CPU time does not show what made the first so long.

**Wrong guesses.** [An earlier try](18-the-bottleneck.md#headroom) at pinning had looked bad, from one spell of ten
seconds, and we had let the idea go. We also thought that spinning threads would settle on separate CPUs
by themselves.

**The price.** A pinned thread cannot leave a CPU that another pinned process wants. The plan starts at
the CPU where the server starts, so two servers' cores meet only by chance. On 4 CPUs the gain was not clear.

# Far first runs take no lock

**Problem.** T17: near 1% of near edits waited for a far reader's lock, which is just where p99 lies. [Entry 46](46-a-writers-wait-stays-its-own.md) cured that by overruling such readers at once,
and took it out again, since the manual says that a lock is safe for 30 ms.

**Decision.** No lock is cut short. A far function's first run takes none on a page that keeps changing: it has the page tracked, and reads it as it would any cached page.
The rerun locks. So do `read_for_update`, contested objects, and transactions that nobody would run again. A client that loses most such runs goes back to locking.
Somebody must pay, since commits are serial in the order of the log: either the near writer waits, or the far reader runs again.

`hot all-near` and `hot tenth-far` on 32 cores, with real forces:

| | Nobody far, p99 | A tenth far: near p99 | Far p99 | Far edits rerun, % |
|---|---|---|---|---|
| Switched off, one run | | 29.9 | 772 | 0.5 |
| The same build, switched on | 2.36 | 6.03 | 604 | 5.2 |
| 459eb793, three runs | 2.00, 2.10, 11.5 | 2.23, 3.80, 9.44 | 470, 478, 688 | 5.0, 6.3, 5.7 |

**T17 is not shown to hold.** It allows a ratio of 1.5, and these are 2.6, 1.1, 1.8 and 0.8. The last pair ran while the host was withholding CPU.
After a burst of ten times the load for 3 s, p99 over the next 6 s was 2.3 ms, in one run. A freeze was not measured, and `spatial` at 0.7 of peak takes 10 s to work off its cold start.

The same three runs, for other targets:

| | |
|---|---|
| T16, 300 edits a second of one object | p99 2.69, 2.82 and **40.9** ms, the last in that same disturbed run. None was rerun |
| T4, `stall` for 10 s | Edit p99 4.13, 7.08 and 4.33 ms. The longest hot edit took 56 ms. Every thinker saved, and the long check ended first time |

T26 is as [entry 49](49-holding-a-group-open.md) left it: a group is two forces, so no change to locks can give a near client over half of a write for each force.
On a busy machine with forces of 2 ms, 7033d84 did 178 and 182 writes a second, and this work 178 and 179.

# One log driver

**Problem.** The loop that forces, indexes and caps the log was written three times: in the server, the restore and the simulator. The
simulator never ran the server's, nor its pacing. And the store knew one position, so forced meant durable and visible, and opening it
always began an epoch. No standby could be built on that.

**Choice.** `Pipeline` holds the groups between appended and visible, with no I/O, and checks its rules at each step. Recovery feeds the
same pipeline, so one rule keeps what may be cut from pages, checkpoints and the archive. `LogDriver` makes the calls, on its host's threads.
A single server is a set of one, whose groups are durable once forced. Its writer still indexes and publishes a group itself when no other waits.

None of the rejected options below was built.

| Question | Chosen | Rejected |
|---|---|---|
| How recovery knows what is durable | Each group's header says how far the log was, and so do the checkpoint and `state/log-end` | A force for each advance |
| How durability is reported | As an address with its chain value, ignored unless it is on this log | A bare address, which would make a diverged tail durable |
| Where two logs part | The primary sends from the standby's durable point. The standby skips what it has, and cuts at the first group that differs | Exchanging lists of epochs. Cutting back to the durable point at once, which drops acknowledged records |
| How epochs are ordered | A term record, with the cluster's number | The count of epochs in the log, which two rival primaries share |
| How a standby catches up | It writes many groups with one force | One force each, which never gains on a busy primary |
| A deposed primary | Reopens its store | Unwinding its queue and reservations in place, for a warm cache |

**The loose end.** Recovery takes a valid header past a broken group as proof of damage. Writing several groups at once breaks that
proof, and so does erasing a tail. One mark in `state/log-end` serves both: headers before it prove nothing, and recovery erases up to it.
It costs a force, so fewer than three groups are written one by one.

**A wrong first draft.** A standby refused groups while too many were not durable, as a primary does. But a new primary's opening record
may lie beyond such a tail, and nothing is durable before that record is. A standby now counts only what it has yet to force.

## Speed

`yard` at a fifth of peak, 100 clients, 5 s, alternating with 1af5ea3. The machine was overloaded by builds, and the newer build has other
changes too, so these show only that nothing gross was lost. Waits are in ms.

| | Edit p50 | Edit p99 |
|---|---|---|
| 1af5ea3 | 2.2, 2.0, 4.5 | 11.0, 8.1, 17.3 |
| With the driver | 2.2, 2.0, 2.1 | 10.2, 94, 6.9 |

In the run with 94, ten forces were far slower than the rest. We did not find out why.

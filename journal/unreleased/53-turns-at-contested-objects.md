# Turns at contested objects

**Problem.** Updates that read one object and then write it all hold S locks when the first commits, so
all but one are rerun. Only a rerun locked for update. At 300 edits a second, 1af5ea3 reran 40% of them.
4d42fa7 reran 26-31%, and once 98%, when the machine was so loaded that the queue never emptied.

**Decision.** The server gives the X lock with a plain read of an object that it knows to be contested.
`strake-bench paths contested` then reruns 2 or 3 edits in 1,500, which are those that it learns from. In three
alternating pairs at `-O1`, on 32 cores with a load average near 57, p99 went from 90, 56 and 12 ms to 20, 14
and 7. Single runs under heavier load gave 9, 57 and 604 ms.

**The signal is a rerun's fetch for update.** Deadlocks were the obvious one, but an update that reads from
its cache often learns of its loss from a notice, and the server sees only that it ended. Whatever the
cause, its next attempt asks for the object for update.

**Not in the client alone.** A client could remember what it has lost. Each would pay one rerun to learn,
which is 2% for the benchmark's 30 clients, and for 2,000 that each edit rarely it is most edits.

**Mere readers.** In `yard`, eight edits read a top assembly for each that writes it, and they must not
queue. A session that wastes a turn is remembered, and gets no more until it writes. A wasted turn also
counts twice as much against the object as a write counts for it, so an object that is mostly read stops
being contested.

**The cache.** An update may read a tracked copy without asking, which would jump the queue. Those who
write a contested object are told, and fetch it for the next 10 s. A client's first edit may still read a
copy and lose. Telling every client would cost mere readers a round trip, so it is not done.

**What a turn must not change.** An overruled update that has written nothing reads on as a view, though it
holds an X lock that it never asked for. An update inside another takes no turn, since it could be waiting
for the one that encloses it.

A turn lasts from the grant until the commit is durable, so one object carries at most one edit for each
round trip and force. `add` is for what needs more.

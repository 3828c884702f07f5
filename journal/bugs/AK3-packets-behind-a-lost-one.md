# AK3: behind a router that drops packets, a slow read timed out or lost its session

**Found by** an independent test of this release's fixes, by a model. It was a gap in T1's fix.

**How it showed.** At 256 kbit/s with a queue of 64 KB, a read with a timeout of 2 s threw `Unavailable` while 20 packets
came each second. At 128 kbit/s the session ended in 4 of 10 runs.

**Cause.** After a drop, TCP holds back all later bytes until the packet has been resent through the whole queue. The
client counted only bytes that it could read. The tests' relays never drop a packet.

**Fix.** At each tick the client asks the kernel how many packets have come out of order. New ones count as bytes from
the server, dated by the tick before, so that a pause cannot make them seem fresh. Duplicates of bytes that it has read
do not count, since a server that hears nothing goes on sending those.

**Test.** `Link.AK3...` failed before the fix. The script holds in 13 of 13 runs, over its four links. On the same router,
a client that was killed, stopped, or cut off in either direction in mid-read lost its claim within 8 s.

**Cost.** A system call for each tick: 20 a second within a transaction, and one when idle.

**What it cannot see.** Linux has the count only since 5.4. The server does not look for it: the client's window keeps
that direction's queue short, and the script's saves held. A client that is cut off *ahead* of a queue hears what is
in it, so with a queue of 4 s its claim lasts up to 12 s from the cut. It did so before too: 11.3 s was seen.

**Still open.** `Known.AK3_claim_outlasts_a_queue` shows that last case. [A fix was tried and undone](AK3-claim-outlasts-a-queue.md).

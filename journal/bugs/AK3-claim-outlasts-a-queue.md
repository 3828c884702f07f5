# AK3, second part: a client that was cut off ahead of a queue kept its claim past 10 s

**Found by** the check of AK3's first fix, by a model.

**How it showed.** A relay held 4 s of bytes for a client, and the path into it was cut. The claim lasted 12 s. Behind a
slow relay that had taken in a large reply, it would last for minutes.

**Cause.** The lease ran from when the client last received a byte, however old. E26 had chosen that, since the server
filled the network's buffers, and a healthy client on a slow link also received only old bytes.

**Fix.** `net::Downlink` does for replies what `Uplink` does for requests. From a session's first claim, the server sends
only a window ahead of what the client reports having read, and knows when it wrote each byte. The lease ends at most
9 s after the last reported byte was written. That needs no clock of the client's, so it also covers what AA6 left: a
pause of a relay, of the server or of the client's machine. The first claim waits until earlier bytes have drained.

**Tests.** `Machine.leases.ak3_*`, of which the first was the known test, fail without the fix. `CutAheadOfAQueue.*` and
`*Heartbeats.AK3*` check both sides of the rule in simulated time.

**Cost.** Only sessions that have claimed or uploaded pay. Their first claim takes another round trip. After a quiet 1.5 s, a large
read takes several while the window opens: 4 MB over a round trip of 50 ms took about 1 s where it had taken 0.5, on a busy machine.
Where a round trip takes over 1.5 s, the window stays near 8 KiB.
`Heartbeat` and `Receipt` each gain a field, within the unreleased version 4.

**What cannot be had.** Take a link that keeps bytes in order, with `W` on their way to the client when its rate falls to `r`.
In one run the client is healthy. In another the path into that queue is cut at that moment. For `W / r` seconds both
clients receive the same bytes at the same times, and so send the same. The second must lose its claims within 10 s, so
if `W / r` is longer, the first does too. As for uploads (K5), the 10 s come first, and only `W` can be chosen. It is 8 KiB
after a quiet 1.5 s, and at most 128 KiB on a LAN. Before this fix such a client kept its session. Now it loses its claims,
and its read is rerun. The same holds if others' traffic delays its packets by 8 s, or TCP takes that long to repair a loss.

**Ideas that were dropped.** Backdating the lease by the queue's delay needs no window, but serves only queues of a few
seconds, and takes the same seconds from every healthy client on a slow link. Pacing every session would slow scans and
backups and put them at that risk, though without claims they keep nobody waiting.

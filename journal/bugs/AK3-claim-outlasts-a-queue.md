# AK3, second part: a client that is cut off ahead of a queue keeps its claim past 10 s

**Found by** the check of AK3's first fix, by a model. **Open:** a fix was tried, and undone.

**How it shows.** A relay held 4 s of bytes for a client, and the path into it was cut. The claim lasted 12 s. Behind a
slow relay that has taken in a large reply, it can last for minutes. Others wait that long. Nothing is lost or wrong.

**Cause.** The lease runs from when the client last received a byte, however old. E26 chose that, since the server
fills the network's buffers, and a healthy client on a slow link also receives only old bytes.

**The attempt** (`6bf5f8b`). From a session's first claim, the server sent only a window ahead of what the client reported having
read: what it had read in 1.5 s, from 8 KiB to 1 MiB. The lease ended at most 9 s after the last reported byte was written. That
needed a new field in `Heartbeat` and in `Receipt`, and so a version 5 of the protocol.

**What it gained.** The claim ended within 10 s of such a cut, with no help from the client's clock. And sessions with claims no
longer filled a router's queue, which spared them [AT3](AT3-deep-queue-ends-a-session.md).

**What it broke.** Healthy editors on a shared line [lost their claims](BA1-pacing-ended-healthy-claims.md), in 13 of 20 runs. One claim
[slowed every later read](BA2-pacing-slowed-reads.md) by up to 7 times.

**Why it was undone.** Those need no fault, only plain use. This bug needs a cut ahead of a deep queue, and costs only a wait.
The protocol is at version 4 again.

**Not tried.** Much of the window waited in the server's own socket, yet counted as sent. `TCP_NOTSENT_LOWAT` would keep
bytes out of the socket until they can leave, so that they are dated truly, and the window could be larger. A relay on the
server's side would still hold a window.

**What no fix can have.** Take a link that keeps bytes in order, with `W` on their way to the client when its rate falls to `r`.
In one run the client is healthy. In another the path into that queue is cut at that moment. For `W / r` seconds both
clients receive the same bytes at the same times, and so send the same. If the second loses its claims within 10 s and
`W / r` is longer, the first does too. Only `W` can be chosen, and a small one slows reads.

**An idea that was dropped.** Backdating the lease by the queue's delay needs no window, but serves only queues of a few
seconds, and takes the same seconds from every healthy client on a slow link.

**Test.** `Known.AK3_claim_outlasts_a_queue`.

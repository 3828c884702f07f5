# AT3: behind a slow router with a deep queue, a read loses its session

**Found by** an independent test of the clients, by a model.

**How it showed.** At 256 kbit/s with a queue of 5 s, 9 of 96 readers got `Unavailable` and lost their claims. With a queue of 3 s or
less, none did.

**Cause.** The server's TCP fills the queue, loses a packet, and waits 10 s or more to send it again. Meanwhile the client gets only
bare acknowledgements, which show nothing of the server's process, and it gives up after 7 s.

It affects sessions with claims and without: at 128 kbit/s with a queue of 6 s, 6 of 48 readers that had none lost their session.

**What was tried.** [Pacing](AK3-claim-outlasts-a-queue.md) kept sessions that had claimed from filling the queue, and the first script
then lost none of 144 readers. It was undone, since it ended more healthy sessions than it saved. The kernel's own pacing, only for
connections whose round trip had grown, failed too: it sends up to 64 KB at once, and a low rate then left gaps of seconds.

**Fix.** At each heartbeat the server looks at the connection's round trip. While its own bytes queue for seconds, its socket holds only what arrives in about two, and is written 4 KB at a time.
Without that last part the queue still filled. Leases are untouched, so the harm of the first pacing cannot return. Behind 128 kbit/s a queue that grew to 17 s now settles under 2. At first it still reaches 3 s with CUBIC, and over 5 with BBR.

**Test.** `Machine.deep_queue.at3*`, which failed before. The expected failure, with its 48 readers, passed too. It was not kept, since it could pass by luck.

**Cost.** Two system calls a second for each connection. It needs Linux 5.15 on the server. A queue that *others* fill can still lose a packet, and a silence of 7 s ends a session as ever.

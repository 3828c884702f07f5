# AT3: behind a slow router with a deep queue, a read loses its session

**Found by** an independent test of the clients, by a model. **Open in part.**

**How it showed.** At 256 kbit/s with a queue of 5 s, 9 of 96 readers got `Unavailable` and lost their claims. With a queue of 3 s or
less, none did.

**Cause.** The server's TCP fills the queue, loses a packet, and waits 10 s or more to send it again. Meanwhile the client gets only
bare acknowledgements, which show nothing of the server's process, and it gives up after 7 s.

**What is fixed.** A session that has claimed is [paced](AK3-claim-outlasts-a-queue.md), so it does not fill the queue. The first
script then lost none of 144 readers, 48 of them at 128 kbit/s with a queue of 6 s.

**Open.** On that last link, 6 of 48 readers without a claim still lost their session. Pacing every session was rejected, as it
would slow scans and backups, and end sessions whose link slows down in mid-reply. Pacing only those whose round trip has grown
to seconds was not tried.

**Test.** `Known.AT3_deep_queue_ends_a_session`. It needs `tc`, and can pass by luck.

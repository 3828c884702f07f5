# AT3: behind a slow router with a deep queue, a read loses its session

**Found by** an independent test of the clients, by a model. **Open.**

**How it showed.** At 256 kbit/s with a queue of 5 s, 9 of 96 readers got `Unavailable` and lost their claims. With a queue of 3 s or
less, none did.

**Cause.** The server's TCP fills the queue, loses a packet, and waits 10 s or more to send it again. Meanwhile the client gets only
bare acknowledgements, which show nothing of the server's process, and it gives up after 7 s.

It affects sessions with claims and without: at 128 kbit/s with a queue of 6 s, 6 of 48 readers that had none lost their session.

**What was tried.** [Pacing](AK3-claim-outlasts-a-queue.md) kept sessions that had claimed from filling the queue, and the first script
then lost none of 144 readers. It was undone, since it ended more healthy sessions than it saved.

Limiting only sockets whose own bytes had queued for 2 s saved a lone reader, and was undone too. An independent test, by a model, found that beside
one download a read then got 1 to 9% of the link, against 30 to 44% (NG7). Beside several, 20 of 280 readers lost their sessions, against 1 of 256 (NG9).

**Test.** `Known.AT3_deep_queue_ends_a_session`. It needs `tc`, and can pass by luck.

# K5: a client behind a very slow relay lost its session after 30 s

**Found by** an independent test of the network, by a model.

**How it showed.** Behind a relay of 32 kbit/s, a client that was reading a large object lost its session and its claims
at 30.7 s, though it received bytes and reported them all the while.

**Cause.** Both ends set `TCP_USER_TIMEOUT` to 30 s. Linux applies it to a shut window too, even if the other end answers
every probe. A relay opens its window only once it has drained much of its buffer, and 128 KiB take 32 s at that rate.

**Fix.** The option is set only when a connection is closed, so that the kernel still gives up on its last bytes. Until then
the lease decides at the server, and the 7 s of silence at the client. Both are far shorter.

**Test.** `Machine.leases.k5_relay_of_32_kbit_keeps_its_window_shut`, which failed without the fix. Its first version
passed without it: a fast read beforehand had grown the relay's buffer, which put the failure off by 15 s.

**Cost.** A client that reports hearing, and does not read, now keeps its bounded share of buffers for as long as it does so.

## A link that collapses in mid-upload

This still ends the session, and must. Take a link that keeps bytes in order, with `W` on their way when its rate falls to `r`.

1. In one run the client lives. Nothing that it sends from then on arrives for `W / r` seconds.
2. In another it dies at that moment. The link delivers the same `W` bytes at the same times.

The server sees no difference for `W / r` seconds. In the second run it must free the locks within 10 s, so if `W / r` is
longer it frees them in the first too. A second connection would wait in the same queue.

Only `W` can be chosen, and no choice serves every `r`. It also caps uploads at `W` for each round trip, and a commit
larger than `W` takes further round trips. The window is already no more than a link of that length can use: 128 KiB on a LAN, and
32 KiB after a quiet second. A second connection for heartbeats would help where each connection has its own queue. It was not built.

The cost is the session's claims and time, and never a wrong answer: the next session starts with a small window, and the
save takes effect once. `Machine.leases.k5_save_outlives_a_collapse_of_its_link` checks that.

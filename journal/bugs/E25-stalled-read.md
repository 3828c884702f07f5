# E25: a read that waited for the server's disk ended the session

**Found by** an independent test of storage, by a model.

**How it showed.** The page disk stalled for 9 s under one read. After 7 s the reader dropped its session,
and another client took its claim.

**Cause.** Replies leave in order, so the answers to pings waited behind the read, and the client took
that for a dead server.

**Fix.** Heartbeats and receipts are frames of their own, which the connection's thread answers without
the core or the disk (`net/uplink.hpp`, `net/intake.hpp`). A client asks for a receipt after 1.5 s of silence.
An answer to a ping can now be of any age, so `held()` no longer counts one that took over 5 s.

**Test.** `Machine.leases.e25_read_waits_9_seconds_for_the_disk`, which failed without the fix. The script that
first showed it now holds. The simulator's link carries whole messages, without this layer, so `Heartbeats.*`
runs the layer's two ends in simulated time.

**Cost.** Protocol 4 has two more kinds of frame. Clients of version 2 keep the old rule. While a read is stalled,
the connection's later replies still wait behind it, and so does `held()`.

# L2: a host's second address was never tried

**Found by** an earlier independent test, by a model.

**How it showed.** If a name's first address dropped packets, no connection was made.

**Cause.** Addresses were tried in turn, under one deadline of 3 s, which the first used up.

**Fix.** `Dialer` starts on the next address every 100 ms, alternating families, and keeps the first to connect.

**Test.** `Machine.second_address.first_drops_packets`, which is the row's steps, and failed without the fix.

**Cost.** A distant server with several addresses may see a connection that is closed unused.

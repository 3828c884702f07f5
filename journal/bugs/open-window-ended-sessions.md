# An upload window that began wide open ended healthy sessions

**Found by** an independent test of `01189ae`, by a model. It was never released.

**How it showed.** A large save lost its session and its claims, where the release kept them. No committed data was lost.

| When | Cause |
|---|---|
| A fast link behind a router had fallen to 64-400 kbit/s, with a pause or without | TCP still took it for fast, and heartbeats waited behind what it sent |
| On a steady, slow tunnel | It took the whole save at once, and the second connection waited in the same queue |
| Behind a slow relay, in a process that could open no more files | It could make no second connection |
| 250 slow clients saved 1 MiB each to a server of 1 GiB | Each commit was one message, of twice a connection's own share, and together they used up the pool |

**Fix.** The change is undone. [Entry 55](../55-no-round-trips-for-the-window.md#why-it-was-undone) says why no part of it could stay.

**Tests.** `Machine.slow_router.saves_*`, `Machine.leases.first_save_through_a_tunnel_of_400_kbit`, `Machine.leases.slow_save_needs_no_further_open_file`
and `Machine.slow_crowd.*`. Each failed without the fix, and passes on the release. The tests of the open window and of the second connection went with them.

**Cost.** A large save takes the round trips that it took in the release.

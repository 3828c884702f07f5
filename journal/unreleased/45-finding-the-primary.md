# Finding the primary, and the client's end of the wire

Figures are from one 32-core machine with a load average of 40 to 80, over loopback. Each restart and
failover was run once.

## A dead machine says nothing

A client gave up on a silent server after 7 s, and a failover may take 1.5 s.

| Option | Why not, or why |
|---|---|
| Give up after 400 ms | A slow link or a busy server would lose every session, with its open transactions, just when it could least afford 2,000 handshakes. Not built. |
| Keep a connection to every member | No handshake at a failover, but three times the connections for ever, each needing its own heartbeat. Not built. |
| Look elsewhere, and keep the session | Built. A false alarm costs two handshakes, and the standbys pay for them. |

A successor must wait about 0.95 s for the old leases in any case. So the client can be slow to
suspect, at a random 350 to 550 ms, and its handshakes still fall inside that wait. The standbys hold
the `Hello`s, and the new primary welcomes them all when it begins to serve. `engine/search` and
`engine/suspicion` have no I/O, so the simulator runs them.

With 2,000 clients of `yard` at a tenth of peak, no transaction failed:

| | Longest gap between commits | Edit p99 in that second |
|---|---|---|
| The primary is frozen with `SIGSTOP` | 968 ms | 1,107 ms |
| A switchover; the successor has 100 ms before the others are dialed | Not measured | 1,107 ms |
| The same with 1 s, as now | 125 ms | 436 ms |

At first a successor had the same 100 ms as a URL's first address. It cannot shake 2,000 hands in that
time, so clients dialed the other members too. A switchover has no wait to hide its handshakes in:
warning the clients beforehand would hide them, and is not built.

## Why a restart was followed by spikes

The guess was that the returning clients caused them. But version 0.1 recovers at once from the same
stampede if the system's cache is warm and the load is moderate. With `yard`, 1,000 clients, half of
peak, 8 million objects and 3 GiB, killed after 18 s:

| Server | System's cache | Seconds with edit p99 over 100 ms | Worst p99 | Backlog, as a share of its limit |
|---|---|---|---|---|
| 0.1 | Warm | 1 | 1.2 s | Up to 0.92 |
| 0.1 | Dropped | 10 | 5.9 s | 1.01 |
| This one | Dropped | 2 | 1.8 s | Up to 0.70 |

At full peak, with 2,000 clients and 20 million objects, 0.1 took 21 s cold and about 10 s warm. Its
status, second by second, shows two causes:

1. The cleaner's backlog was near its limit before the crash. Afterwards the cleaner reads each page
   from the disk, while the clients send the edits that they saved up. The backlog reaches its limit,
   and commits stop for up to a second, with their locks held.
2. Each such stop refills the queue for the two hottest objects: about 70 to 100% of all lock waits, and up
   to 590 of them. That queue moves one commit at a time, a force took 5 to 20 ms, and a client in it
   holds up all its later transactions.

The rebuilt page store stays well under its limit, so no queue forms. The client needed no change.
This version was not run at full peak.

## System calls for an exchange

A waiting thread reads its own reply, and a reactor reads what comes unasked. Changing between them
took two `epoll_ctl` calls. Now both watch the socket with `EPOLLEXCLUSIVE`, the waiter first, so the
kernel wakes the reactor only if nobody is waiting. It costs a second descriptor.

| | Before | After | Floor |
|---|---|---|---|
| System calls for an edit of `yard`, in 1.24 round trips | 6.17 | 3.74 | 2.40 |
| Sleeps for that edit | 1.25 | 1.25 | 1.21 |
| CPU for an empty exchange, 32 clients at 1 ms; median of 7 | 139 µs | 133 µs | |
| The same for one client with no pause | 68 µs | 67 µs | |

The gain in CPU is at the edge of the noise, and `yard` showed none. A blocking `recv` would match the
floor's two calls, but its wait is not exclusive, so each reply would wake the reactor as well.

## Watches

News promises each commit's number with each object, and a new server can say only which objects may
have changed. So a watch resumes if that is none, and otherwise rereads. A watch of a hot object will
nearly always reread. Listing what it missed needs the store to give recent changes commit by commit.

The client cannot resume from the newest state that it has heard of, since news is sent at intervals
and lags behind. It resumes from the horizon of a message that the server has since counted as seen.

## Inside other programs

- **Forks.** Checking at every call would leave the child with mutexes that other threads held. Each
  client is locked across the fork instead, and in the child its link is abandoned.
- **OpenSSL at exit.** Initialising it when the library loads would prevent its clean-up, but would
  also stop a host from choosing its allocator. So a late `connect` is an error. Open connections go on.

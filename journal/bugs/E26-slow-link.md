# E26: a slow link lost its session every 7 s

**Found by** independent tests of the core, of the library and of overload, each by a model.

**How it showed.** At 2 Mbit/s or less, reads, prefetches and saves of large objects, and a watch's news, never
finished. Each try ended the session and its claims.

**Cause.** Only a whole frame counted as a sign of life, at either end, and a frame could take longer than the lease.

**Fix.** Any byte counts at the client, which reports it in a heartbeat. The same rule at the server would
have kept a dead client's claims (E27). So a client sends its messages in pieces, a window ahead of the
server's receipts, and heartbeats go between them. The server goes on reading heartbeats while it takes in no
messages.

**Test.** `Machine.leases.e26_*`, which failed without the fix, and `Heartbeats.*`. The seven scripts that first
showed it now hold. The simulator's links have delay but no rate, so it missed this.

**Cost.** A message of over 16 KiB in a new session, or 32 KiB after a quiet second, takes further round trips
while the window opens. A connection has at most 1 MiB of messages on the way. Neither was timed.

**What cannot be had.** If a link collapses with more on its way than it then carries in 6 s, the server sees
exactly what it sees when a relay delivers a dead client's bytes. The 10 s promise comes first, so that session ends.
The window keeps this to a fall, in mid-transfer, below about 200 kbit/s from a LAN or 1.7 Mbit/s from a long, fast link.

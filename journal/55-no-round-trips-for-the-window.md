# A commit waits for no receipt

**Problem.** [E26](bugs/E26-slow-link.md)'s window began at 16 KiB, and fell to 32 KiB after a quiet second, which is how people save.

Round trips from the end of the function to the return of `update`, through a relay with a round trip of 200 ms. The relay hides TCP's slow start. Each is the least of three.

| Save | First, release | After a pause, release | First, now | After a pause, now |
|---|---|---|---|---|
| 20 KB | 2.0 | 1.0 | 1.1 | 1.0 |
| 100 KB | 3.1 | 2.1 | 1.1 | 1.1 |
| 1 MiB | 7.2 | 6.3 | 1.2 | 1.2 |

The test counts instead: the relay lets nothing through to the client, and the commit must still happen.

**The window was not the only cause.** With it open, that test still failed from 400 KB. A commit of over 256 KiB went in parts, and the last waited for the answers to the others.
Sending the last at once would rest a commit's atomicity on every refusal of a part also ending the transaction. So a commit of up to 1,088 KiB is now one part.

## Options

To take no round trip, a client must send 1 MiB on a link that it knows nothing about. Heartbeats then wait behind that.

| Option | Verdict |
|---|---|
| Any byte that arrives renews the lease | Reopens [E27](bugs/E27-claim-outlasts-cut.md): a relay takes 21 s to deliver a dead client's 1 MiB at 50 KB/s. Arrivals serve only as a bound on side heartbeats |
| Measure the link when connecting, and remember | It may have changed by the save, as in E26's own test |
| Let the kernel pace: `TCP_NOTSENT_LOWAT` and `TCP_INFO` | Right behind a router. A relay acknowledges everything at once, so the kernel knows nothing there |
| A second connection for heartbeats | Right behind a relay. Behind a router it waits in the same queue, three times over for its handshakes |
| A second connection at all times | Twice the server's descriptors, for something rare |
| **The kernel's pace, a second connection on demand, and a window that only closes on evidence** | Chosen |

A side heartbeat has a connection of its own each time, so the server keeps nothing for it. The server calls for it, and only while bytes arrive without heartbeats.
A client that went by late receipts would also dial when the server is merely busy, and 2,000 handshakes would not help that.

## What failed

The first form kept a fixed 32 KiB unsent in the kernel. It passed every test, since those all use relays. Then we tried a first save of 30 s behind a token bucket,
with queues of 0.5, 2, 5 and 20 s. TCP was BBR. These are the saves, of those four, that lost a session; one run each:

| Link, kbit/s | 32 | 64 | 200 | 1,000 |
|---|---|---|---|---|
| Release | 0 | 0 | 0 | 0 |
| A fixed 32 KiB | 4 | 3 | 0 | 0 |
| Now | 0 | 0 | 0 | 0 |

Four changes made the difference, and were tried only together. A batch is an eighth of the congestion window. The client asks how much is unsent before it writes, and does not
rely on the write being refused. While the congestion window is small, a fresh heartbeat goes first, and nothing follows a receipt that is half a second late. `Machine.slow_router` keeps this.

## What it costs

The same, but the link carried 3 MB at full speed, and slowed down during a pause of 2 s:

| Link, kbit/s | 32 | 64 | 200 | 1,000 |
|---|---|---|---|---|
| Release | 4 | 0 | 0 | 0 |
| Now | 4 | 4 | 3 | 0 |

BBR still takes the link for fast, and sends a large window at once. To send less would be the round trips again ([K5](bugs/K5-slow-relay.md) has the argument).
Each of those lost one session, never two, since the next inherits a small window, and every save finished. Keeping the side connection open, and dialling it sooner, might
serve queues of 2 s. It was not tried.

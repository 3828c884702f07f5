# A commit that waits for no receipt: built, and undone

The code is `01189ae`, which "now" means below. [The last sections](#why-it-was-undone) say why it does not ship, and what bounds a commit's round trips.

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

## Why it was undone

An independent test, by a model, reproduced that cost and found [four more](bugs/open-window-ended-sessions.md). Three need no change in the link at all.
These are sessions lost, in one run each:

| Case | Release | `01189ae` |
|---|---|---|
| Behind a router, a fall to 64 or 200 kbit/s in a pause of 2 s | 0 of 8 | 5 of 8 |
| A fall to 256 or 400 kbit/s between two saves, with no pause | 0 of 8 | 5 of 8 |
| A first save of 600 KB through a steady tunnel of 400 kbit/s, whose connections share a queue | 0 of 1 | 1 of 1, with its claim |
| The same through a plain relay, by a process that can open no more files | 0 of 1 | It had not saved after 60 s |
| 250 clients save 1 MiB each at 1.4 Mbit/s, to a server of 1 GiB | 0 of 250 | 20 of 250, with only the single part kept |

| A way to keep some of it | Verdict |
|---|---|
| Start slowly after a pause, by TCP's acknowledgements and not by receipts | Not built. Behind a router both come after the same round trip. It gains only behind a relay, and the tunnel is one |
| Keep the second connection open | Not built. It mends only the lack of files, since it waits in a shared queue too |
| The old window, with a single part of up to 1,088 KiB | Built, and measured below. A message of over 512 KiB draws on the pool that connections share, and when that runs out sessions end |
| The old window, and send the last part without awaiting the others' answers | Not built, and the next thing to try. It should gain the same. The server must then refuse a `Commit` that lacks any leading part |

Round trips through a relay of 100 ms, which hides TCP's slow start, for objects of 2,000 bytes; one run each:

| Save | TCP's slow start, from 10 packets | Release: first, after a pause, at once | With the single part |
|---|---|---|---|
| 20 KB | 2 | 2.1, 1.1, 1.0 | 2.1, 1.1, 1.0 |
| 100 KB | 3 | 3.1, 3.1, 1.0 | 3.1, 2.1, 1.1 |
| 400 KB | 5 | 5.2, 5.2, 2.1 | 5.1, 4.1, 1.1 |
| 1,040 KB | 7 | 7.3, 6.3, 2.3 | 6.2, 5.2, 1.2 |

## What bounds it

Until something comes back from the server, a client cannot tell a fast link from one that has fallen to `r`. So it sends the same `W` on both, and where all bytes
share a queue the session lasts only if `W / r` is under about 6 s ([K5](bugs/K5-slow-relay.md)). At 64 kbit/s that is 48 KB, and 1 MiB needs 1.4 Mbit/s. So no design has both
one round trip for 1 MiB and sessions that last on such links. Sessions come first.

The window starts above TCP's 10 packets and doubles as fast. So a first save takes the round trips that slow start would anyway, as the table shows, and so does one after a pause
if TCP starts slowly again. That column is computed: only BBR was available to measure.

**The target of no round trip beyond TCP's own is missed** in three cases:

- After a pause under BBR, which does not start again, or through a tunnel that is already up to speed: up to five more for 1 MiB.
- On a connection that is up to speed, a commit of over 256 KiB takes one more, for its leading parts.
- Where the round trip is under 32 ms the window stays below 1 MiB, which holds a link back if it is faster than 256 Mbit/s.

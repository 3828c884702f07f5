# T1 and T2: on a slow link, some calls still timed out

Both were gaps in R5's fix. No committed data was lost.

**Found by** an independent test of the fixes to the clients, by a model.

| How it showed | Cause |
|---|---|
| T1: at 48 kbit/s, `watch` behind another thread's save threw `Unavailable` | `Watcher` waited for a fixed deadline |
| T2: at 33 kbit/s with a timeout of 4 s or less, `held()` gave a healthy claim away, and a save threw `OutcomeUnknown` | The server saw nothing until a TLS record of 16 KiB and its frame were whole, and a message that had left the client counted no headway |
| At 33 kbit/s, reading 200 KB threw `Unavailable` after 30 s | The timeout ran while a reply arrived |
| From reading: a request that was repeated after a slow first try gave up at once | `insist` and `claim` kept their first deadline |

**Fix.** `client::Headway` is the one rule, and `Client::await` applies it to every wait for a reply and to its caller's
deadline. Both ends notice a frame that arrives bit by bit (`net::Trickle`), and the server says so in a receipt.
`ping` lost its own rule.

**Ideas that were dropped.** Counting any byte from the server would let pings keep a wait going for good. Counting any
receipt would add up to 10 s on a fast link, where receipts are lazy. Small pieces would cost every usual commit.

**Tests.** `SlowLink.*` in simulated time, `Heartbeats.T2*`, `Trickle.*`, `HeadwayOfALink.T2*` and `OnAVerySlowLink.T1*`.

**Cost.** A receipt has one more byte, and a slow link gets up to ten more a second. While other messages arrive slowly,
a call that the server leaves unanswered times out once they have come, which can be a second and a round trip after
its deadline on a link with no backlog. Leases are as they were.

# E27: a claim outlasted its holder by 14 s

**Found by** an independent test of overload and limits, by a model.

**How it showed.** A cut towards the client spread to the other direction 6 s later. Or a client was killed
while a relay held its upload. Its claim was free after 14 s, where 10 are promised.

**Cause.** Any message renewed the lease when it arrived, whenever it had been sent, and whether or not its
sender could hear.

**Fix.** The lease runs from when the client last heard from the server. The client reports that on the
server's clock, which it learns from receipts and can only underestimate. Nothing else renews.

**Test.** `Machine.leases.e27_*`, which failed without the fix, and `Heartbeats.RenewNothing*`. The script that
first showed it now holds.

**Cost.** A heartbeat of 14 bytes a second, in the packet of a ping or a request. Clients of version 2
keep the old rule.

**Wrong guess.** Renewing from when the server sent the last message that the client has seen needs no clocks.
But a slow link can hold more than 8 s of replies, and a healthy client would lose its session.

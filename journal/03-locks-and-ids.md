# Object locks at the price of page locks, and ids that are never reused

These were settled on paper before any code ran; the figures are estimates.

## Locks

**Problem.** An edit reads up to 500 objects on about 30 pages. A table entry for each object would
cost the single core thread some 50 us an edit, which caps it at five times peak before any other
work. Page locks are cheap, but make edits to different objects of the hot page collide.

| Option | Against it |
|---|---|
| A lock for each object | The cost above |
| Page locks that fall to objects on contention | A de-escalation exchange with every holder, just where latency matters, and two code paths |
| A page's lock names ranges of objects | Clients must record what they read |

We chose the third. Clients must record their reads anyway to answer a callback, and a run of
neighbours is one range. The eight modes then fall out of one `conflict` function over what a lock
reads, what it writes and whether it is certified.

Certification is a wait in the same queues as any other, so fairness and deadlock detection have no
special case for it.

## Ids

**Problem.** `create_near` must return an id at once, and that id must never come back, even if the
client crashes and the server restarts. An edit creates five objects on five pages.

| Option | Against it |
|---|---|
| A counter for each page, at the server | Five more exchanges an edit until every page has been visited; 80 million durable counters |
| Blocks of serials good on every page | The whole database shares 32 bits: one busy client could use them up in weeks |
| Blocks good on one extent of 256 pages | A forced exchange for each client and extent, then one for each 256 creates on a page |

We chose the third. A home area is one or two extents, and the counters of 600 GB take 4 MB.

That exchange later turned out to be the edit's p99. We sorted edits at peak by the messages they sent. The
one in a hundred that works in a teammate's home sent four or five, and made up two thirds of the tail.

| Option | Against it |
|---|---|
| Log a reserve of serials ahead | It saves the force, and not the round trip |
| Grant serials with every update's fetch | A new protocol, and sessions that never create would use them up |
| Ask beside a prefetch of three pages in a new extent, if the session has created before (`969cfc7`) | Up to four needless grants in a transaction, once for each extent |

With the third, alternately on one server, such an edit's median went from 3.3 and 3.8 ms to 2.4 and 2.5, and
edit p99 from 2.6 and 3.3 to 2.4 and 2.6. A session that has met all its teammates gains nothing.

## A client must not be able to stop the server

A server on an old disk stops when a client shows a later commit. Taken literally, any account
could stop the yard with one forged number. The server therefore signs what it tells clients, once
for each flush, and believes only its own signature.

## Ids that the caller chooses

`create_at` checked that its object was absent and that its id lay within the grants. But `create`
does not look, so an id from the unused part of a grant, or from an uncommitted create, was later
overwritten in silence. Adding one to an id was enough.

| Option | Against it |
|---|---|
| `create` locks the absence | A message for each create on an unretained page |
| The server tracks which granted ids have been used | Work for every commit, and a message for `reserve` |
| Ask the grant's holder | A silent holder would delay others |
| Tell the holders, whose own creates then lose | A wrong id within a grant is made harmless, not refused |

We chose the last. An ordinary create only adds its id to a list.

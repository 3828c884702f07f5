# What a copy is worth

## The problem

Once a notice leaves a copy tracked, every write costs a notice to every holder, for ever. On paper
that is 7 million notices a second in `roam` at peak, and 150,000 for `yard`'s hot page alone. And a
retained copy that a crew keeps writing costs each of their edits a second round trip.

## Who decides

The server used to, from a history of each page's writers. But it no longer sees a client use a copy,
since that takes no message. The client sees both its uses and its notices. So the client says what it
wants of each page, and the server only refuses: near another's recent write, or to a holder that was
slow to answer. `engine/upkeep.hpp` has the rule.

The same goes for "a reply also carries changes to objects that the client used lately". The server
does not know which objects of a page a client has, and in `share` seven in eight are its neighbours'.
The client asks instead, with its next fetch. It learns of a change one exchange before it can have it,
which by arithmetic costs `roam`'s home views a second trip about one time in fourteen.

## Tried, in order

Counts, with 200 clients at a tenth of peak. "Messages" are both ways, so two for each round trip is the least.

| Change | Profile | Before | After |
|---|---|---|---|
| Retain after two uses, unless two commits changed the 8 neighbours in 10 s (4d42fa7) | `share` | | 3.74 messages for 1.25 trips |
| Look at 64 neighbours; retain a first fetch if it is clustered and the cache has room (be10187) | `share` | 3.74 messages | 3.48 |
| the same | `yard` | 0.33 trips a view | 0.28 |
| Give up a neighbourhood when a second writer comes (e988cdd) | `share` | 3.48 messages | 2.62 |
| Keep a view's first guesses out of a full cache (39cb3a2) | `roam` | 3.84 messages, 27.1 KB | 3.29, 25.8 KB |

The last row's two builds also differ by unrelated commits.

**The wrong guess** was that a quiet page had shown itself to be quiet. In `share` everyone fills their
cache before anyone edits, so every page was retained, and then called back one page at a time: 2.9
million callbacks for 58,605 commits at full size, which collapsed the server. A longer look at the
neighbours hardly helped, since there was nothing yet to see. What helped was to give up the whole
neighbourhood at the second recall. That needed no new message: the client untracks those copies, and
its next fetch confirms them, as after a reconnect.

**That rule cost `yard`.** A catalogue is corrected once a second, so everyone kept giving up its most
popular pages. It showed only with 2,000 clients, and depended on the seed: 0.43 to 0.67 round trips.
One run each, with one seed:

| A second recall gives up | `yard` at peak: trips | `roam`: messages | `share`: messages |
|---|---|---|---|
| Every neighbour | 0.65 | 3.86 | 2.59 |
| Only copies of scattered objects | 0.44 | 4.49 | 2.61 |
| Every neighbour, if the last commit there changed three pages (kept) | 0.45 | 4.14 | 2.61 |

## Whole pages or parts

Parts alone made a view that reads a file in random order take 1,276 messages, where it had taken under
200 and a test said so. Two rules bring that back. A single read gets its whole page while the cache
has room. And a transaction that has to come back for a neighbour earns whole pages on credit, twice as
many each time that it happens again soon.

## Guessing references

A guess is paid for in bytes and pays in round trips, at 24 KB for one, which is about where the CPU
that the two ends spend is equal. A transaction's first miss, its later ones and its prefetches have
separate accounts. In `roam` the first brings 60 assemblies of which 12 are read, and the second a whole
route. With one account the route's gains would hide any loss on the first.

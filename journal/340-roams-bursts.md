# 340. What binds `roam`'s bursts

**Problem.** `roam` offers 62,000 transactions a second for 3 s in each 30, which on 8 CPUs allows 129 µs each. At d127e40f the server did 44,000, and edits waited up to 1.8 s.
**It now does about 47,000, so `roam` is still not carried.**

Full-size figures are from a quiet virtual machine with 32 EPYC CPUs. That host is dearer than the one where `roam` took 147 µs: it took 168 and 175 there, and the floor 84.
The rest are from a quarter of full size, on 2 CPUs of a machine that compilers shared.

## No stage binds, and no worker idles

In a burst all 8 CPUs were 98% busy. The workers had 90% of the samples, the cleaners 4%, and the log and the indexer 3% each. So only less work can help.

A transaction is no cheaper in a burst than on average, though nobody sleeps: 8 CPUs for 44,000 is 180 µs. The clients then keep about 15 more CPUs busy. We take it that those share cores and memory with the server's, and could not measure that.

| Percent of the server's samples | Full size, in a burst | A quarter, saturated |
|---|---|---|
| The kernel | 39 | 36 |
| Of that, waking the client and other threads | 13 | 11.5 |
| GnuTLS | 9.5 | 10.4 |
| Strake's own code | 41 | 41 |
| The C library, mostly copies and mutexes; the allocator | 6.1; 3.1 | 7.5; 3.4 |
| **By job, with those libraries** | | |
| Gathering: guesses; named pages | | 11.6; 7.8 |
| Tracking, evicting, posting and composing | | 5.7 |
| The core | | 3.8 |
| Encoding; reading and decoding | | 3.1; 2.6 |

The first column is of d127e40f, and the second has the first version of the change below.

## Prefetches that did not overlap

One prefetch instruction had 2.6% of the samples: 250 ns for each page of a reply, which is a whole memory miss. A small program showed why. It reads 60 random places at a time, in 2 GiB, with 400 other instructions for each.

| ns for each place | Huge pages | Small pages |
|---|---|---|
| Each read depends on the last | 272 | 483 |
| Prefetched as it is computed | 73 | 227 |
| **All computed first, and prefetched in one short loop** | **33** | **51** |

A prefetch does not retire until its address is translated, and in a virtual machine that walks two page tables. So prefetches overlap only if they are in the processor's window together.
The table's second column led to [the heap](341-huge-pages-that-last.md), which in long runs matters more than all of this.

So a reply now computes the places for a whole level, or for 16 named pages, and then prefetches them together (cecac528). That commit also had the hints below.

| Change | Measured by | Before | After |
|---|---|---|---|
| Prefetches in one loop, and hints, as first written | Gathering's share, at light load | 17.4% | 14.9% |
| The same | Full size, one pair of 42 s: server µs; thousands done in a burst's second | 175; 44 | 162; 47 |
| Warm each object of a level, and not only each page's first | Gathering's share, saturated | 19.4% | 15.6% |

The full-size pair overstates the gain: the clients' CPU fell by 5% in it too, with no change to them. The shares say 3 to 6% in all. Half a point of that has since gone with the hints.

The other profiles do not pay. These are server µs before and after, side by side at an eighth of full size, in one run each on a starved machine, so they are good to about 5%. The later build still had the hints, and the order of large views had changed too.

| `yard` | `share` | `spatial` | `keys` | `tangle` |
|---|---|---|---|---|
| 107; 95 | 141; 133 | 141; 133 | 142; 145 | 158; 153 |

Nothing that is sent has changed, so a far client's round trips are the same.

## What lost

**Hints of where chains lead.** Each link of a route takes four misses in a row: its place in the table, the live page, the slots and the object. A table of 8 MB remembered the 31 links that followed one last time, and warmed them together.
Three links in four had a right hint. But side by side, guessing took 7.4% with them and 7.9% without, where two like builds differed by 0.1. "Drop the hints of where chains lead" took them out.

**Other guesses.** An area's header refers to 60 assemblies, which are guessed, and a view reads 12. Those guesses take an eighth of the server. [Entry 185](185-pages-that-pass-the-cache-by.md) found that the round trip which they save costs as much.
I hoped to have both: guess nothing from the header, and one level from the prefetch of the 12, with an account that is charged only for what goes unused.

| Side by side on the same CPUs, one run | Round trips | KB | Server µs | Client µs |
|---|---|---|---|---|
| As it is | 1.63 | 27.0 | 123 | 217 |
| A guess pays 1 KB for each part, as in 185 | 1.95 | 22.4 | 126 | 218 |
| "Try guessing one level from a prefetch, in place of a wide level from a read" (cc205943) | 1.85 | 23.9 | 126 | 219 |

A view opens 7.5 of its 12, so that guess wastes about what a trip is worth, and by the round trips its account kept it off two times in three. All three lie on one level line. The third would also need a limit on depth in the protocol.
**The bytes that `roam` is sent beyond its lack are not waste that can be dropped for free.** The second row would meet T14's 25 KB, at the price of longer waits on a real network.

## Not built

| Option | Why not |
|---|---|
| A faster cipher | GnuTLS 3.7 runs AES and its hash one after the other, at 2.2 to 2.6 GB/s here. OpenSSL does 3.5, which would save 2%, and its records cost [more than that](132-gnutls-in-the-server.md) |
| Link-time optimisation in the default build | It has been tried three times, for 0 to 4% |
| Warming a narrow copy's ranges, a holder's runs, and a notice's redo | 0.3 to 0.5% each, by the profile |
| Keeping the objects that a guess has found, to look none up again | Under 1% |

## Wrong guesses

- That a serial stage or the log's CPU held the bursts back.
- That the wide guess cost 6 to 8% more than the alternatives. That was my sum from the profile.
- That routes took a twentieth of the server. There are only three links for each transaction, and the misses that I took for theirs were mostly those of assemblies that share a page.

## What stands in the way

The bursts need 25% less than now on this host. The kernel and TLS alone take 48% of 170 µs, or 82 of the 129, and the floor needs 84 for the whole job. All of Strake's own work would have to fit in 47 µs, and takes 88.
No function of its own has over 2%. The largest single cost is the interrupt that wakes a client on another virtual CPU, which a server with a network card does not pay.
At these costs the bursts need 11 CPUs. The optimised build may save one of them.

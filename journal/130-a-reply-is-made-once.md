# 130. A reply is made once

**Problem.** In `roam` a worker spent 26 µs of a transaction's 274 encoding, copying and freeing replies, 22 selecting objects and 13 following references. The ideal server does all of that in 12.
A reply was walked once or twice for its size, each part was an allocation, a number went out a byte at a time through a pointer in memory, and following used two hash tables and four vectors.

All figures here are from `yardstick` at a quarter of full size, on 2 Xeon cores that other work shared. Totals drift there by several percent, so small gains are given as shares of the server's samples.

## What was built, and each one's gain

| Change | How it was measured | Gain |
|---|---|---|
| "Encode a reply in one pass" | The share of `Connection::send` without TLS and the kernel, in one profile of `roam` each | From 6.0% to 3.4% |
| "Count probes only in tests, and add parity by vectors" | Not measured again | The prototype saved 0.6 to 1.6% |
| "Gather and follow in flat arrays, into the worker's stack" | **Not measured by itself.** It landed on top of live pages | The two together took gathering in `roam` from 20.6% to 16.8%, and following within that from 9.5% to 5.8% |
| "Start a turn's memory misses before reading its socket" | `keys`, switched in one build, in turns | From 152 and 151 µs to 150 and 150, which is within the noise. The prototype saved 0.5 to 0.9% |

**The encoder** passes its cursor by value, so it stays in registers, and it can stop at the end of its room. A channel therefore encodes straight into the 64 KiB that it seals, with any ack in the same record.
Only a larger message is measured first. The prototype had a second encoder with a bound on the size, which needs a pass of its own.

**Parts** are built in 64 KiB of the worker's stack, and take the heap only beyond that. A level of references is a stretch of one array, and each step of finding its objects is taken for all of them before the next.

## Not built

| Option | Why not |
|---|---|
| Copy objects from the store straight into the encoded message | A message's notices and its pages' standings are decided under the session's latch, after gathering, so the bytes would be gathered under that latch or patched afterwards. The copy that it saves is between two buffers in the first two caches, and is about 0.7% |
| Keep the objects that `choose_objects` has found, and not look them up again | At most 1% of `roam`, by the profile, and the list needs a bound of its own |
| A view's fetch skips the queue of pending replies | About 0.5%, by the profile, for a second way through the session |
| Share small redo with its request, and not copy it | Redo that is three quarters of its message is shared already. A lower bar lets a small commit pin a large message |
| Stripe the three counters of traffic | About 0.3%, on paper |

## A wrong turn

I first counted only the images that had to be *built* against a reply's room, since a live page costs no memory. `Gathering.SoAreThePagesThatUpkeepLooksAt` failed. The same bound also limits how much one request can make a worker look at, so every page counts.

## What is left

`tangle` at 0.2 of peak, with this entry, [131](131-few-workers-awake.md), [132](132-gnutls-in-the-server.md) and live pages, in percent of the server's samples. The workers had 65.

| Kernel: sending | Kernel: the rest | TLS, with its copies | Gathering | Tracking and notices | Encoding | Decoding | The core | The rest |
|---|---|---|---|---|---|---|---|---|
| 11 | 6 | 9 | 10 | 7 | 3 | 2 | 4 | 13 |

No function of Strake's own has 2% there. Gathering is now mostly memory misses that depend on each other: the page's place, its list of edits, and the object.

**One run is unexplained.** Of ten runs of `keys` at 0.2 of peak on these builds, one did only 83% of its work, at the usual CPU for each transaction. The machine was overloaded by other work, and no trace was taken. It was one of the two runs with the last change of the first table.

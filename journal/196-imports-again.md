# 196. Imports of keys, again

One connection is to bind 200,000 random keys a second into an index that others use. [It bound 46,000 to 156,000](152-imports.md), and an update of over 100,000 keys conflicted with others (LW12).
**Now the target is just met with 50,000 keys to a commit, and passed with more. It is missed with 10,000 or fewer.**

A million keys of 22 bytes go into an empty index, while four other connections each bind a key every 20 ms. The server had 2 CPUs and the clients 5, on a busy machine, in the default build.

| Keys to a commit | Thousands a second: before | Now | Keys for a round trip, now | Commits rerun: before, now | The others' longest update, ms: before, now |
|---|---|---|---|---|---|
| 10,000 | 108 | 131 | 279 | 0, 0 | 16, 16 |
| 50,000 | 149 | 207, 215, 233 | 374 to 512 | 0, 0 | 17, 10 to 30 |
| 200,000 | 137 | 308 | 592 | 4 of 5, 0 | 293, 11 |
| 1,000,000 | **Never committed:** `Conflict` until its timeout | 424 | 770 | All, 0 | Not seen, 32 |

These are single runs of a small program, which drew its keys faster in the later column: that is about 0.3 s of each run, or 7% at 50,000.
On a noisier host, one pair of `strake-bench paths indexes` gave 100,000 and then **196,000** a second with 50,000 to a commit, and 45,000 and then 54,000 with 1,000.
The rate ends at the last commit. Splits went on in the background for another 1.3 to 2.3 s with 50,000 to a commit, and counting those the rate is 140,000 to 180,000.

## The changes

They were timed only together. Each one's gain is its share of the client process's samples, in one profile before and one after, with 50,000 keys to a commit. The second profile has a quarter fewer samples.

| Change | Before, % | After, % |
|---|---|---|
| Keys are sorted by eight bytes of each, and a leaf that needs no cut is not sorted | Over 5.9, and most of `memcmp`'s 7.8 | About 2.5, and 4.8 |
| The draft remembers where each key was found absent. The commit seeks it again only if that header was traded | 7.6 | 2.4 |
| A round of upkeep reads its leaves in one round trip, and locks their headers in another. The importer no longer had to do the backlog itself in that run | 4.4 on the importer's thread | Under 1 |
| A write's undo takes 32 bytes, and writes that come in order need no search | 3.7 | 3.4, which is little more than noise |
| The pages of every part of a commit are rebuilt while it waits, and not only the last part's | 1.5, after the answer | 2.9, before it |

## LW12

The limit of 100,000 was there because a leaf that must be split for a draft has all its keys traded, and the server remembers each. Past it, the update placed its keys and split leaves itself, which locks branches to the end.
[Raising the limit](bugs/LW12-KE14-LE2-fixes-that-cost-too-much.md) had made a million keys ten times as slow. The likely cause is that they were all locked in one leaf.

A batch knows its keys, so it now has the leaves split **before** it locks any, and trades nothing. The limit counts only keys that are drafted for a leaf which cannot take them.
If the batch is then undone, the empty leaves are merged away after the commit or the abort.

| Still open | Why |
|---|---|
| Over 100,000 neighbouring keys, bound singly | The keys to come are unknown, so those so far must be traded. It would need a trade for a range of keys |
| Over 40 MiB of keys in one update's batches | The update locks each new leaf, and from 8,192 it would go on to lock every index. So it splits leaves itself, as before |

Its first test used real processes, and failed 4 times in 44 with threads stalled for up to 0.5 s: the first import's read of the leaf that both share was out of date.
The likely cause is a cached read that its stalled client had not disclosed when its lease ended, which is the known issue OT1: with stalls of up to 60 ms it passed 60 times in 60. That is a matter of timing, so the test now runs in the simulator.

## What lost

| Tried, with 50,000 to a commit | Result |
|---|---|
| "Lock the buckets of a round's drains together", reverted | 10,500 messages for 15,200, with the same CPU, and 224,000 keys a second against 233,000 |
| Sampling a batch to see whether any leaf is crowded | 206 and 219 thousand, against 215 and 207 |
| Locking 4,096 keys at a time, for 1,024 | A tenth less time in `bind_many`, but 195 and 227 thousand in all: the importer then met upkeep's backlog sooner |

## What is left

Upkeep is now the limit of a long import. It moves about every key once, on one thread, and takes 30% of the client's samples.
With few keys to a commit, each key still has a leaf to itself, [as before](152-imports.md#what-is-left).

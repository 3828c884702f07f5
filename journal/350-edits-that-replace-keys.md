# Edits that replace objects and their keys

**The problem.** One kind of traffic that is kept back got under three quarters of its work done. All that we knew of it was: "Edits that replace objects with new ones, and bind and unbind dozens of keys in several indexes."
The profile `reissue` was written from that sentence, with four indexes of different shapes and 80 calls in an edit. At peak d127e40f did **2.9%** of it, so it is much harsher than the workload that it stands for.
**It is still not carried.** The last section says why.

[`350-variants.patch`](350-variants.patch) has the variants: one index at a time (`MASK`), batches (`BATCH`), half the keys (`MOST=1`), and four indexes that are all clustered by place (`SHAPE=1`).
The counts below are single runs at a tenth of the peak or less, on 3 million objects. An edit with no keys takes about 2.6 round trips.

## What it showed

| One index, 20 calls in an edit | Round trips of an edit, before and after | KB, before and after | Cause |
|---|---|---|---|
| By name: the leaves are cached | 12.5, 2.7 | 13.9, 12.3 | An absence was never read from the cache |
| By random id | 22.6, 22.8 | 88, 19 | Each miss fetched a branch or a leaf, which was tracked and never used again |
| By serial number | 16.9, 15.5 | 49, 32 | Likewise, and only eight descents were allowed |
| All four | 104, 54 | 2,588, 70 | Splits fell behind for good, and it collapsed at a tenth of the peak |

The two sides were not at the same load: a tenth before, and a twentieth after. With four clustered indexes an edit now takes 8 round trips for its 80 calls, but see the full size.
Allocation did not show in any count or profile, so it was left alone.

## Absences from the cache

[Entry 50](50-absences-that-outlast-a-split.md) took this out, since imports lost to one another's wide notices. It is back for the first 128 keys of an update.

| Tried | Result |
|---|---|
| In every update, for a leaf of 2 to 8 KB | `Trees.MatchAMapWithTheLongestKeys` got `Conflict` from another connection's upkeep. So it is only for the first run of `update`, which reruns, and never for a leaf with a donor |
| Unless the leaf changes eight times a second | A new leaf at a busy end has no history, and looked calm: 3 reruns in 360. And a crew's leaf may change more often without ever splitting |
| **Once three transactions have used the copy** | Kept. A busy end does not last so long |

The cost is a rerun when a split or merge crosses such a read.

## The server descends where caching does not pay

Each tree has an account of round trips saved and spent. In debt, what the cache lacks is left to the server, for views too, and for 64 keys in one fetch. A list of leaves lately seen was
considered instead, but it cannot tell a leaf that comes back from one that could have been kept.

The server gave up at a page that was not in memory, which made an index on disk take 971 round trips for 400 keys, where 0.5.0's way takes 567. It now aims at such a leaf (420), and a client whose descent fails at a branch fetches nodes for a while (600).

A descent locked the leaf's header, and a client cannot trade while a descent is under way. So one that made them back to back never traded. Trading at the next message would have needed no new rule, but each
descent would still have waited for every split. K3 locks the key in place of the header. It costs the commit one more round trip for each such tree, so it is used only where a split has been seen.

## The busy end

Five cores cannot offer 4,000 such edits a second, so this was studied in the simulator, with [`350-crowd.cpp`](350-crowd.cpp): 300 clients, 40,000 keys a second at one end and as many at six more, a round trip of 0.12 ms,
and no cost for CPU. Each key is replaced 0.7 times a second, some twenty times as often as in `reissue`. Each row includes those above it, and is one run of one second.

| | Edit p50 / p99, ms | Reruns in 4,000 |
|---|---|---|
| With the changes above | 1,021 / 2,352 | 615 |
| An end is divided again without first being drained, and a cut goes between two types | 9.4 / 32 | 1 |
| Each busy leaf has its own turn and transaction | 9.4 / 29 | 1 |
| Follow-ups leave a leaf alone that others are filling | 8.8 / 33 | 0 |
| It is split at 32 KB and not 8.5. At 16 KB, which was kept, another case did as well | 8.3 / 24 | 0 |
| What was left alone is looked at again later, and follow-ups are batched again | 8.8 / 21 | 0 |

A drain needs every key that it moves. Once a leaf is large, somebody always holds one, so the leaf could never be divided again, and grew until an inserter split it by overruling the rest.

**What failed.**

- Dropping the follow-up for a filling leaf left a leaf of 39 KB behind one importer. It is put off instead, until the leaf has stopped growing.
- A transaction for each heir's drain made a falling end fall behind: `BusyLeaf.KD1*` saw 1 MB where it allows 320 KB.
- Marking the tasks that descend from a busy leaf missed those that began elsewhere. They chased the end, and held its header through drains. Upkeep now judges by the leaf's own state.
  With the next change, that took one index from a collapse to 3.7 / 7.9 ms in four seconds, and from 64 KB an edit to 30.
- Runs of one second hid a cliff. After a stall of 80 ms the end passed 256 KB, and everyone who added two keys queued to split it, as imports do. That lasted for seconds. Now only those who add over 2 KB queue, and a stall of 150 ms is over within 250 ms.

## At full size

Single runs at peak, on the quiet machine. The second column is a build from halfway, which lacked the last four rows above, in a profile whose clients did not yet read their names before the run.

| Work done, % | d127e40f | Halfway |
|---|---|---|
| `reissue` | 2.9 | 15.8 |
| With batches | 14.6 | 32.1 |
| With 40 calls in an edit | | 35.8 |

The final build ran only with four clustered indexes, for 25 s. **That was not carried either:** 46% was done, with 438 µs of the server's CPU, and an edit took 27 round trips and 154 KB, where the small model had shown 8 and 26.
So the small model flattered. The cause was not traced. The suspects are that the leaves of four indexes and their branches do not fit in 8 MB beside the objects, that eight crews share each block's rising end at this size and one at the small one,
and that three of the indexes start cold, which puts their accounts in debt. Look there first. The old library did not run this variant, since its server refused the model's newer format.

`tangle` was carried in one run, at 3.2 / 7.7 ms and 126 µs. `spatial` was not run.

## `keys`

Nothing here changes its counts: 3.14 round trips an edit against 3.13, and 132 µs of the server's CPU against 136, in one pair at peak. Its cost was not cut. The kernel takes 48% and TLS 9%, and no function of ours over 0.9%.
A transaction makes 1.4 exchanges, and its 12.8 KB seem to be nearly all its crew's redo. So little of that cost belongs to indexes.

## What stands in the way

`bind` throws `AlreadyExists` and `unbind` throws `NotFound`, so each must know its key's state when it returns. For a key in a leaf that cannot be cached that is a round trip, and `reissue` has over 50 in an edit and one in each view.
That makes about 280,000 exchanges a second at peak. In overload, eight cores answered 95,000, with 45% of their time in the kernel, and 17% in one spin lock's release, which is probably the waking of clients on the same machine.

| Not built | Would save | Why not |
|---|---|---|
| Presume that each call succeeds, and check at the commit | All but two of them | An attempt would see what no state holds, which breaks P3. It would have to be a new call |
| Send the changes to a busy end with each reply, so that later keys there are known to be absent | About 15 | Every read of a newer state would first have to confirm those keys |

A program can already avoid them, with `lookup_many` before its `unbind`s and with `bind_many`.

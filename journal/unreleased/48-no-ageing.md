# No ageing

**Problem.** Three faults were one kind: a cost followed what had passed through, and not what was
there. Ids cannot move, since an id is a page and a serial, and cannot be given twice.

What a cold client asks for, from `bench/scripts/ageing`. Each year of the CAD model remakes as many
entities as it has, in random runs, under new ids and keys.

| | `1af5ea3`, new | aged | Now, new | aged |
|---|---|---|---|---|
| Pages to scan 1,000 objects, replaced 4,000 times | 34 | 114,434 | 30 | 30 |
| KB of that scan | 210 | 3,715 | 210 | 210 |
| Requests for the first of 10,000 keys, after 500,000 | 3 | 935 | 1 | 1 |
| Pages to scan the CAD model, after ten years | 514 | 3,842 | 344 | 505 |
| Pages to scan its index | 324 | 996 | 281 | 560 |
| Pages to scan ten copies of the model | 3,586 | 37,890 | 3,431 | 4,165 |
| Pages to scan their index | 2,970 | 10,537 | 2,796 | 5,710 |

A new model's figure falls because a scan now skips pages that were given out and never used. The aged
index has leaves about half as full as a sorted load leaves them.

**Objects that grow are not cured.** Past 32 KB a page's growing objects still become stubs: 10,000
grown from 60 to 600 bytes take 5,098 pages, against 835. A scan now fetches their chunks together, in
about 100 requests where it took 5,008. A higher threshold would only move the cliff, and make every
write to such a page dearer. It was not tried.

## Files

| Option | Against it |
|---|---|
| Move objects, and leave forwarding entries | Each moved object costs a second fetch for ever |
| A client refills the pages that it erased from | Short-lived programs never do, and each also leaves a page with one object |
| A durable map of free space | A second thing for every commit to log, for what is only a hint |
| Skip empty pages in scans, and no more | Random erasing leaves many pages thin, not empty, and the file still takes new page numbers for ever |
| Give thin pages out again under new serials, from lists in memory | Chosen, with the skipping |

An extent has serials for three million refills. After that its pages only empty, and scans skip them.

A reply has vacancies or fresh pages, never both. Topping it up would let a session that asks for 256
pages keep 256 thin ones in a file of thirty.

**Chunks' pages are not used again.** A stub names its chunks by page alone, and an upload's record
has a fixed serial. With reuse, a new record could get a published one's id and be discarded in its
place, and a claim's digest could match a different object. Trees' pages are not either, since a stale
hint must never lead into another tree. Both cost 15 bytes of memory a page, and no time.

## Trees

Only an empty leaf with a sibling on its left was dropped. So each parent kept its first leaf, no
branch ever went, and a leaf with one key stayed. Now any thin node merges with either neighbour, and
the root collapses. A merge goes on while the result is thin, which also mends what earlier upkeep
gave up on, or what an older version left, once a key is taken from that part of the tree.

An empty leaf's neighbour is not read, since at the front of a queue everyone is using it. A system
tree's first leaf always takes and never gives: with no header it would seem to cover every key.

**A wrong guess.** Our first queue had 1,000 keys, and showed no fault in the old version. The queue
must be longer than one branch.

## Appends

A patch read its chunk and wrote all of it. So an append of 100 bytes logged half a chunk on average,
each savepoint held a whole one, and the limit was charged likewise. A patch is now kept and logged as
itself, with a new redo operation for one that lengthens its chunk. It reads nothing, since the stub's
lock covers the chunk and the stub tells its length. Past 1,024 patches or 128 KiB of them in one
chunk, they are folded into one write.

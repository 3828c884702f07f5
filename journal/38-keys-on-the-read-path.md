# Keys on the read path

**Problem.** 02f84ef and 0.2 had each rebuilt how an update changes a tree, in rival ways, and the [merge](37-merging-the-read-path.md) needed one.

| Option | For | Against |
|---|---|---|
| 02f84ef's: keep keys aside until the commit | Imports of different keys do not conflict (U5) | A `bind` is no read of the update's state, which takes a ceiling and second looks to repair. A lone `bind` takes a round trip more. The fixes of U5, E40, Q6 and W12 would be redone |
| **0.2's: change keys at once, under locks** | Every fix and test stands. `strake lost` uses the same editor | U5 stays open |

Only the second was built. It took from 02f84ef the seeks, reverse scans, merges and the janitor. `bind_many` locks a thousand keys' buckets and headers in
one prefetch. A cold client 30 ms away binds 200 scattered keys in 4 round trips, and looks up 200 in 1. A `patch` still reads its chunk, as in 0.2.

## Merges met put-back

A mended leaf is empty, so a thin neighbour chose it to merge with. That changed its bounds, and `--put-back` then left all its keys aside: 224 in
`ThinnedIndex.MergesLeaveAloneALeafWhoseKeysMayBePutBack`. Upkeep that has a merge to make now asks which pages are set aside, and spares those. If an erase commits
between that question and the merge's locks, the keys are left aside, which is safe. Refilled pages needed no change: `RefilledPages.*` passed at once.

## What the counts found

Each row is one change, measured by `Counts.*`. Their models were made smaller after the first two rows.

| Fault | Change | Before | After |
|---|---|---|---|
| An update asked the server for every key of a leaf that was not retained | It reads a key that is present in a tracked leaf of 2 to 8 KB | `keys`: 85 round trips an edit | 4.1 |
| A stub's chunks came with it, though the client had them | Cached chunks are asked for by name | `spatial`: 19,300 bytes | 11,100 |
| The header that a seek added to a busy leaf was tracked, and took the place of the whole leaf | The server tracks no part of a page that its fetch wants untracked | `keys`: 13,900 bytes | 9,450 |

**What failed.**

- The first form of the first row also read absences, and thin leaves. Upkeep gives way only to a lock, so `Trees.MatchAMapWithRandomKeys` lost to its own
  connection's janitor. A leaf that others fill and split between an update's read and its next message can still cost it a rerun.
- Keeping a busy page's untracked reply as the next base (38d3758) took `keys` from 13,900 bytes to 11,400, and to 9,180 with the third row. It passed every rule test, and
  **6 of 500 seeds read two states** (80091, 80164 and others). It was taken out, and the same seeds pass. The likely cause, not confirmed, is that it untracked a copy in the middle of a message,
  after the cache had listed the pages whose evictions cross replies. A scan keeps its pages between messages.
- Leaving a named page out of the seek changed nothing: the server already did, if it was named whole.

## The janitor and the bindings

C and Python route each wait through the present call, and the janitor's thread has none, so their links let it pass. Closing waits for the janitor through the client's own
pause. So `strake_close` still returns within its quarter of a second, and Ctrl-C still ends the wait.

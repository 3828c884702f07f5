# What binds `keys`

**The problem.** `keys` was the worst profile: the release completes 19% of the peak. **It has not been shown to be carried.** The one attempt at full scale gave no figure (see the end).

These are single runs on 16 cores of a busy machine, with 5 million objects and 1,000 clients at half of the peak. The clients have only eight cores there and need more,
so every row is an overload, and says more about collapse than about waits. Each row includes those above it.

| | Done, % | Round trips of an edit | Server µs | Client µs |
|---|---|---|---|---|
| The merged read path | 38 | 33 | 451 | 970 |
| Busy nodes are not tracked, and a stale hint is renewed without locks | 46 | 23 | 545 | 1,007 |
| [Trades](50-absences-that-outlast-a-split.md), and the changes in the next table | 19 | | 1,165 | 2,411 |
| Scans sort only what they read, and urgent upkeep takes turns | 42 | 11 | 463 | 906 |
| With notices that carry redo, and the work on reruns and overload | 82 | 8 | 199 | 467 |

The third row shows a loop that feeds itself. Upkeep is a client's thread, so overload slows it, and the leaf at the end grows. Every scan then sorted all of it, as did each volunteer before
it lost to the first: 30-50% of the clients' samples. After the fourth row that is under 2%.

At a quarter of the peak, with 500 clients and before the last two rows, all was done: 1.9 round trips and 16 KB a transaction where 8.3 KB was lacking, 0.3-0.4% of edits rerun, and edit p99 of 20 and 55 ms.

| Change | By itself |
|---|---|
| A bind is sent only its bucket and the header | 12.4 to 3.7 KB for an insert at a rising end, and 10.7 to 2.2 at a falling one |
| A lookup locks the header too, and then reads the leaf's other keys from the cache | 40 lookups in a small shared index take one round trip. Nothing in `keys`, whose leaves were already read so |
| A key's object is guessed with it | Nothing in `keys`, which comes back for the object's neighbours anyway |
| A lookup starts from the last one's leaf, and a scan's seek brings the leaf and its donor | Not measured apart |

**What failed.** Guessing the objects of all the changed keys in a reply (0c76a6a) took `keys` from 9.8 to 11.5 KB a transaction, and saved no round trip.

## Loading

At full scale the load did not end in 80 s, in six tries of six, on about five cores. The cause was a round trip for each `bind`: an import now stays in shared leaves, and a connection
whose callbacks had outweighed its gains never asked to retain one. It now asks once it has locked 16 keys there. With that, 5 million objects and their names load in 9.6 s and 20,683 messages, and 12 million in 20.6 s and 45,030.
Without it, those had taken 512,416 messages after 25 s, and were not done. Both are single runs, and full scale was not tried again.

# Posting notices during the force

**Problem.** `tangle` was not carried at peak, though 2.5 of the server's 8 CPUs idled. The time from append to visible had a p99 of 138 ms.

## What the traces showed

We counted samples of a full-size profile in windows of 50 ms. At 0.8 of peak, the stage that indexes a group, posts its notices and publishes it was busy for about 70% of every window, with no bursts.
That is about 60 µs a commit for indexing, 117 for posting and 45 for publishing and replies. Posting grew by a fifth in four seconds, as the clients' caches filled.
So at peak the stage had almost no slack, and any stall was slow to work off. The stalls have two causes: [waits for the page index](#waits-for-the-page-index), and [waves of folding](182-planned-folding.md).

All other figures here are from four server CPUs, with 10 million objects, 1,000 clients, 15% of the views and forces mocked at 0.35 ms, on a busy machine.

## Options

| | |
|---|---|
| Share a group among helper threads | Lost in [entry 136](136-indexing-and-folding.md) |
| A third thread that posts while the next group is indexed | On paper. It adds a wake-up to each group, and posting stays on the path to the acknowledgement |
| Each worker posts its own commit, side by side | On paper. A notice of a whole page ends tracking, so an earlier commit that was posted later would miss that holder |
| The first reader brings a live page up to date | On paper. It moves a third of indexing, but the reader meets its misses one at a time |
| **The worker that appended a commit posts it, one at a time and in order** | Built. It has the redo and the runs in its cache, and the commit has to wait for the disk anyway |

Mailboxes already kept back the notices of commits that were not visible. Two things had relied on indexing coming first:

- **N6** asked the store whether a page had changed. A run of the copy table now also knows which pages have been posted and are still contested.
  So a page cannot be newly tracked for about a millisecond longer. Round trips went from 2.73 to 2.72 a transaction, and bytes from 34.3 to 34.2 KB.
- **A notice pointed at its redo in the log's memory,** which is laid out only later. It now keeps an offset in its commit, and a ring of up to 65,536 commits gives the rest when it is sent.
  That also removed a mutex and a search for each page, which were a sixth of posting. The price is that notices of a commit's leading parts, beyond 256 KB, bring no redo.

| All of the peak's edits, one run each | Before | "Post a commit's notices from its worker, during the force" |
|---|---|---|
| Append to visible, p50 and p99 in ms | 3.9, 30 | 1.9, 13 |
| Edit, p50 and p99 | 8.0, 53 | 5.4, 26 |
| Reruns, % | 2.35 | 1.70 |
| Indexing and publishing, CPUs | 0.62, with posting | 0.28 |
| Posting, CPUs | 0.35 | 0.30 |

Posting is still one thread at a time. With all of the views it has more to do, and we did not measure whether it then stays under T29's third of a CPU.

## Waits for the page index

We then recorded every context switch for three seconds. The indexer slept on a shard's mutex about 1,200 times, 30 to 80 of them for over a millisecond and up to 8.5 ms.
Cleaners lost their CPU for over a millisecond about 250 times. Each group touches nearly every shard, so a cleaner that holds one then holds up every commit.

| Tried | Result |
|---|---|
| "Let the indexer pass a busy shard of the page index": it leaves the change for whoever next needs the shard | The indexer's waits vanished, and p99 from append to visible went from 11 and 8.0 ms to 8.4 and 5.8. But workers then waited for those pages, about five times as long as before. Edit p99 went from 29 and 15 to 43 and 18, and view p99 from 9.7 and 5.2 to 22 and 8.0. Reverted |
| Cleaners at the workers' niceness, yielding between steps | They lost their CPU as often, probably to the log's threads. The indexer's longest wait was 3.9 to 5.3 ms, against 7 to 7.5. Edit p99 was better in four pairs, worse in one, and collapsed in one disturbed run. Not proven, so not kept |
| Sharing memory out less often, and passing over folded changes with no mutex ([entry 181](181-small-cuts-in-the-store.md)) | Kept. Both shorten the time for which cleaners hold shards. Their effect on the tail was not measured |

**So the inversion remains** where the CPUs are nearly full. A lock for each page would end it, but the cache's queues share the shard's mutex.

## Wrong guesses

- That the stage fell behind in bursts of its own. It was evenly near its limit.
- That `FlushPace` made the log slow in `yard` at three times peak. At full size its gap was zero. The disk was taking 500 MB/s, the page file grew by 300 MB/s for the design checks' old versions,
  and the checks read 1,300 to 2,500 old pages and changes a second. Forces then took 5 to 30 ms in some runs, and others were carried. We did not find what tips it.

# Live pages

**Problem.** A reader of a page that had changed since its image was built took a mutex, copied the page's list of redo, and built a new image of 8 KB, to read one object of 200 bytes.
Finding and building pages took 26 µs of a transaction in `roam`, and 40 in `tangle`. Asking what had changed since a client's copy took the mutex again, and parsed the redo.

All figures here are shares of the server's samples in single profiles at a quarter of full size (5 million objects, 500 clients, 2 GiB, two CPUs), on a busy machine. They repeat to about 0.4.
The load was 0.18 of peak in `tangle`, and 0.15 to 0.2 in `roam`.

## Options

| | A commit costs | A reader a little behind | Patches | |
|---|---|---|---|---|
| A new image at each commit | 8 KB read and written | Builds | Yes | On paper. `tangle` already built one for each change |
| A sorted array of pointers to all the objects | 700 bytes read and written | Builds | No | The prototype. It saved 10% of `tangle`, but took the indexer to 61% of a CPU |
| One entry for each commit, with a mask of serials | 32 bytes | Served | Applied at each read | On paper. A reader would walk the redo, one miss after another |
| Change the image in place | Little | Needs undo | Yes | On paper |
| **The image, and an append-only list of edits** | 28 bytes for each object | Served, by a shorter list | Copied once | Built |

The list is in the order of commits, so it also says what has changed since any of them. Nothing is freed at a commit, but only when the list moves.
It replaced `NewestImages`, and the images that were kept "in demand" in place of the base ([entry 83](83-a-ledger-of-roam.md)).

Memory is freed by epochs, with two counters for each stripe of threads, so that a thread need not register and the simulator stays deterministic. Hazard pointers would bound memory by themselves,
but a reply holds up to 4,096 pages. The bound is instead that the cache freezes and commits slow down while more than a 64th of memory waits to be freed.
Taking the waiting bytes off the cache's allowance looked simpler, but each eviction then adds to those bytes, and one stall would empty the cache.

## Each step

| `tangle` | Finding and building | Selecting | Changes since | Indexing | Sum |
|---|---|---|---|---|---|
| Before | 14.9 | 1.4 | 1.1 | 2.1 | 19.5 |
| "Lend live pages to readers with no lock and no build" as first written | 1.0 | 10.5 | 0.6 | 3.8 | 15.9 |
| As committed: up to eight objects are looked up one by one | 1.0 | 4.1 | 0.7 | 3.6 | 9.4 |

| `roam` | Finding and building | Selecting | Indexing | Cleaners | Threads that read the disk |
|---|---|---|---|---|---|
| Before | 7.5 | 3.1 | 0.8 | 3.6 | 0 |
| Live pages, as committed | 4.0 | 6.0 | 3.1 | 6.1 | **4.6** |
| Short lists, and no sorting | 1.8 | 5.0 | 2.9 | 4.2 | 0.1 |
| And an image for a page with over 14 edits, at its first read | 6.0 | 4.7 | 2.6 | 3.9 | **9.7** |
| "Make room in memory for pages that are not yet folded" | 2.0 | 5.0 | 3.1 | 4.3 | 0 |

The last column overlaps the others. Other work shrank the whole between the rows, from 214 µs to 183, and moved some selecting from `gather` into the functions that are counted here.
**So live pages save about a tenth of `tangle`, and little in `roam`.** There a commit rewrites seven objects of a page, the page is read sixteen times for each change, and one image was shared well enough.

## A collapse

With live pages, `keys` collapsed at 1.2 times the peak's edits ([Heavy](147-one-admission-control.md#what-two-cores-hid)), and 28% of the samples were in `apply_redo`.
Each new image had made all earlier ones the first to be evicted, where 0.4.0 kept one for every 32 versions. With memory full, a view that was behind a busy leaf's image replayed all its redo from the disk, and so fell further behind.
"Keep a milestone of a busy page when memory is full" keeps them again, and stops `in_memory` from walking the whole chain inside the core.

| One run each | Edits a second | Rerun |
|---|---|---|
| Before | 1,305 to 1,729, and falling | 13 to 18% |
| After, with the helpers of [entry 136](136-indexing-and-folding.md) gone too | All 4,800, with a p99 of 34 ms | 0.7% |

## What it costs elsewhere

Both builds ran at 0.18 of peak. The later one has other changes too, and lacks that fix.

| | Server µs, before | After | Edit p99 in ms, before | After | View p99, before | After |
|---|---|---|---|---|---|---|
| `stall`, whose long check kept its rate | 116 | 104 | 3.3 | 3.1 | 1.0 | 0.9 |
| `yard --drift 20`, with 1 GB of data in 512 MiB, twice | 145, 145 | **154, 149** | 3.7, 3.8 | **4.8, 5.0** | 1.3, 1.3 | **1.9, 1.6** |
| `keys` | 207 | 168 | 11 | 5.8 | 5.4 | 2.1 |

**A database larger than memory is a little worse.** Indexing rose from 1.1% to 1.9% and the cleaners from 7.2% to 7.9%, which does not explain the waits. Both later runs had 0.4 CPUs withheld, and neither earlier one.
A thread that may wait for the disk cannot borrow pages, so it builds each changed one. The slow disk was not run.

In `keys` finding pages fell from 4.8% to 1.9%, but **the cleaners rose from 7.1% to 16.7%.** That was in `Splice::finish`, for pages that were not live, and was not traced.

## Wrong guesses

- **That a short scan is free.** Testing 40 edits against a set of ranges mispredicts at most of them, and took 6% of `tangle`.
- **That lists are small.** A list was given the room that it had needed before its fold, which in `roam` was 2.3 KB a page. The database then no longer fitted, and at full size the server read 73 MB/s from the disk and gained nothing.
  It was measured only in `tangle` before it was committed.
- **That stamps should outlast a fold,** to spare clients a whole page. With twelve kept, a view was sent 9,766 bytes against 9,750 in `tangle`, and 30,199 against 29,995 in `roam`. They now end with the fold.
- **That the budget knew the database's size.** It counted only folded pages. After a load, reading the unfolded ones filled the cache before the backlog had given way. It also allowed an eighth for rounding, where a sixth is true.
- **That a page that was read once is worth keeping live.** In `yard` its owner then writes it from the cache, and the indexer took 5.4% for lists that nobody read. A page now stops being live if its list fills unread. That was not timed by itself.

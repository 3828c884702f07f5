# One arena for writes

**Problem.** Each object written cost an allocation and two holds of the client's mutex, and the redo
was parsed again as soon as it was built. An edit in `yard` made 250 allocations.

## What each change gains

The small edit reads 300 cached objects and rewrites 100 of them. Times are the first percentile of
1,500 edits, as the median of four runs on a machine with twice as much work as cores. The edit's whole
CPU varied more between runs than between builds, so we give none.

| | Allocations, `yard` edit | Allocations, small edit | 100 writes, µs |
|---|---|---|---|
| Before (`1af5ea3` for the small edit) | 250 | 383 | 15.6 |
| The arena (for the small edit, with the new read path too) | 99 | 33 | 11.6 |
| No mutex for a write | | 32 | 9.6 |

| In the processor's cache, ns | Before | After |
|---|---|---|
| Building 100 records of redo | 1,824 | 1,441 |
| Parsing them, which now checks more | 708 | 902 |
| Applying 20 to a page of 36 objects | 493 | 458 |

**A wrong guess.** We expected much from `apply_redo`, which made three allocations and now makes one.
But 200 ns of it is building the image, and the rest was already small.

## Choices

**The arena is not the message.** Redo is sorted and unpadded, while writes come in any order, and
their bytes are lent out aligned. So the commit still copies each record once.

**The arena frees nothing,** so it takes bytes only while it holds less than twice the redo. A
transaction that rewrites one object a million times then goes back to allocating. Counting references
to blocks was set aside: one small live object could pin each block.

**Writes go through a ring.** The mutex was there to learn of a failure, and to let another thread
disclose the write. The first is now a flag, and the second a ring of 128 ids with one writer. A
connection that has claims still takes the mutex for each write.

## Small changes to users' objects still go whole

[A rotted page](31-what-is-left-of-a-rotted-page.md) can take in a whole object, and not a patch. We
looked for a way to have patches back, and built none:

| Option | Against it |
|---|---|
| The server turns the patch into a put | It saves the wire, not the log, and needs the page in memory |
| It accepts a patch only to a page in memory | A refusal costs a round trip, and a crash before that page is written still loses the patch to rot |

So such a change costs up to 2 KB of log. The cases where that hurt most now have records of their own:
[adds](47-adds-that-read-nothing.md), and [patches to large objects](48-no-ageing.md#appends).

# Memory that stays put

**Problem.** At three times peak, runs that had gone well for 10-30 s collapsed to waits of seconds.
Each collapse began as the process reached `--memory`. The heap then gave its free memory back, in
tens of thousands of pieces. Huge pages fell from 7.9 GB to 3.5, and the server's CPU rose from 5
cores to 7. The bytes in use were level all along, at 7.2 GB: it was free memory that grew, by
20-30 MB a second.

The trouble showed once the log's tail stayed in memory as it was written (`35cedeb`). That saves an
allocation and a copy for each page of each commit, and takes indexing a group from 128 µs to 45.

| Tried | Result, at 3 to 3.5 times peak |
|---|---|
| A wider margin in the budget (`9a4b196`) | The bound is reached after 33 s instead of 11 |
| Reusing the log's chunks, lest the heap cut them up | Free memory still grows by 20 MB/s |
| Slabs of 64 KiB for every size (`d7a01f1`) | Worse. Evicting a page frees no slab, holes count against the cache, and it evicts more: 1.6 GB of holes |
| One allocation size for all nearly full pages (`519212e`) | Level at 8.1 GB, with huge pages intact |

**Wrong guesses.** We blamed first the budget, then the chunks. The cause was that edits make pages a
little larger or smaller. A fifth of them drifted from the allocator's 8 KiB class to its 7 KiB one,
whose 28 KiB slabs do not fit the holes that 8 KiB pages leave. Rounding costs 200 MB and saves a
gigabyte.

For the same reason, the cache now keeps out of the backlog's room from the start (`a5dcf18`).
Otherwise a full cache gives way in scattered 8 KiB holes, which are no use to 4 MiB chunks.

A minute of design checks before a run at three times peak still ended in a stall, in five runs of
six, and the server then spent 58 µs a transaction in place of 47. We first blamed [the spacing of
forces](22-a-disk-with-a-ration.md), and mending that did not help. Since `ccc44e6` the log's chunks
outlast a lull, and old images leave a twelfth of the cache free. In one run of that sequence, huge
pages then lasted for six minutes, at 47 µs.

**What is left.** Under long snapshots, or with data larger than memory, the mix of sizes still
shifts, and the heap is purged now and then. Limiting how large a hole a small object may split
(`lg_extent_max_active_fit:4`) made no clear difference there: edit p99 8.7 ms against 9.2, in one
run each.

## Memory that came back

In 20 minutes of `stall` (`4001410`) the resident size crept from 8.26 to 9.08 million kB, 8% past `--memory`,
at 0.8 MB a second. That is about the pace of `khugepaged`. It rejoins a huge page that a purge has split,
and so fills holes that jemalloc believes it has given back and never purges again. Since `4bd6204` memory
is marked as not for huge pages once it has been touched, which leaves the existing ones as they are.

A small program that split 64 MB of huge pages grew by 36 MB in half a minute, and not at all with the
mark. Five minutes with `--memory 1GiB` crept neither with the change nor without it. The 20 minutes were
repeated on `e3389c6`, after 90 s at three times peak and so with half of the huge pages split. The resident
size went from 8.28 million kB to 8.32 at most, under the limit of 8.39.

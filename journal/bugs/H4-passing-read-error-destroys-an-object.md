# H4: a read error that passed destroyed a large object

**Found by** an independent test of storage, by a model. The fix for E23 caused it.

**How it showed.** The log held over 1 MiB of patches to one chunk. The server restarted while reads of the page
file failed. Once they worked again, the object stayed `Corrupt` for good.

**Cause.** A remnant kept at most 1 MiB of redo. Past that it forgot the redo and the place of the intact image.

**Fix.** A remnant keeps all its redo. The cleaner stores it in layers of 1 MiB, which are themselves remnants, and
their places are kept as the damaged image's is. Mending applies them from the bottom up.

**The same kind, found by reading.**

| Way | Fix |
|---|---|
| 131,072 keys that came and went in one leaf passed the same limit | The layers |
| Mending a page freed the image that an open view's version rested on. Compaction freed an old version that it could not read | Such a place is kept until those versions have gone |
| A transaction kept the remnant that it had fetched, and so stayed `Corrupt` | It asks the server again before it calls an object lost |
| If the error passed during `drop_file`, that page's objects outlived their file | The page is cleared whatever a second read shows |
| If it passed during `strake lost --erase`, a tree could be mended from a mix of both states | The update runs again (`W5.H4ARepairEnds*`) |
| A page that had grown past 4 MiB with what was written meanwhile was never mended | It is mended, up to the 8 MiB that an image can take (`StoreBadImage.H4APageIsMended*`) |

**Tests.** `Machine.passing_read_errors.h4_*` on the real programs, `StoreBadImage.H4*`, `W5.H4*`, and the random walk
`Shard/StoreBadSpells.H4Spells*`. All failed before the fix. The walk has bursts of patches, restarts and open views during
its spells of errors, which the older one lacked. A layer is at most a quarter of a slab, so small stores reach layers soon.

**What was weighed.** Merging patches bounds a chunk's redo, but not a leaf's. Leaving the redo in the log lets one bad
sector stop all commits.

**Cost.** The page file holds a damaged page's redo until the page is whole, and each read of the page reads that too.
Each read of a lost object takes a round trip.

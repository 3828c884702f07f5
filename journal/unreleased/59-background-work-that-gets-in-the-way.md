# Background work that gets in the way

**Problem.** At the peak of `yard` the store's own threads took half of the server's CPU, and the log's
thread spent a tenth to a fifth of its time waiting for a CPU.

Figures are from a fifth of the standard model: 4 million objects, 2,000 MiB, and the full peak on 8 cores.
The machine was busy with other work and each figure is one run of 8 s, so CPU times are fair and waits are not.

## A thousand live snapshots

A view ends at the server with its client's next message, so most states stay pinned for some hundreds of
milliseconds. We had tuned the store with a driver that has three snapshots, and so had missed two things.

- Each step of the absorber or a cleaner copied the live snapshots by walking a tree. That was 6% of the
  cleaners' samples and 9% of the absorber's. It also held a latch that every commit needs, on threads that are
  often preempted. They are now an array.
- Absorbing within 4 ms meant that some view nearly always saw the former version. It was kept, listed under
  that view, and pruned when the view ended, often only to be listed under another. Now redo waits 0.5 s. A
  reader that comes sooner builds the page itself, once.

A chain also keeps its sums beside it, since adding them up missed the cache twice for each change.

| CPU, % of a core | Cleaners | Absorber | Index | Log |
|---|---|---|---|---|
| Before, twice | 55 and 66 | 20 and 26 | 27 and 33 | 29 and 35 |
| With the array | 45 | 18 | 24 | 25 |
| With all three, and the priorities below | 43 | 24 | 32 | 34 |

The index and the log hardly changed, so they show how fast the machine was in each run. Against them, the array
saved the cleaners and the absorber together about 5%, and all three about 24%. The delay and the sums were not
timed apart.

**What the delay broke.** A page's size was unknown until its redo was absorbed. So emptied pages were not given
out again, and a large object that was rewritten quickly waited for its page to be measured. The core now builds
such a page to gauge it, and a page with 16 changes or much growth is absorbed at once.

## Priorities

Since Linux 6.12 a thread that wakes preempts one with a longer slice, and any thread may choose its own. These
took turns within one run at 1.3 times peak, four times each.

| Share of its time spent waiting for a CPU, % | Log | Index | Eight workers together |
|---|---|---|---|
| As before: the cleaners at niceness 8 | 9.9 | 5.4 | 66 |
| Slices of 0.1 ms for the log and the index | 7.6 | 5.0 | 81 |
| Also, background threads and the absorber as `SCHED_BATCH` at 8 | 3.3 | 2.6 | 47 |
| **Also, slices of 10 ms for those** | 4.3 | 3.3 | 53 |
| Also, the log and the index at niceness -10 | 2.0 | 1.7 | 67 |

The third and fourth are alike within the noise. We kept the fourth, which also lets workers preempt. The last
needs a privilege. Edit p99 varied from 3 to 22 ms within each row, and tells nothing.

## Reading a resident page

A reader followed five dependent pointers to a page's slots: the extent's rows, its cells, the cell, the image's
header and its bytes. It did most of that three times, for the version, the changes and the image.

**A pool of fixed frames was again not built.** Its point was a header beside the slots. But a page may fill its
8 KiB, so the header would take each frame to the next size. A cell now holds the addresses of both, and the two
misses overlap. That leaves the same two steps as a frame. The heap was 97% in huge pages in these runs. This was
not timed by itself.

## Do page writes delay a force?

A small program forced 28 KiB at a time, beside 55 MB/s of writes to another file, in turns of 0.35 s.

| The other writes | Force p50, µs | p99 |
|---|---|---|
| None | 160 | 436 |
| 64 KiB, in bursts each 10 ms, as the cleaner's are | 164 | 539 |
| 64 KiB, evenly | 155 | 500 |
| 32 KiB, evenly | 157 | 513 |
| 16 KiB, evenly | 188 | 513 |
| 128 KiB, in bursts of 24, as compaction's are | 161 | 561 |
| 256 KiB, evenly | 158 | 726 |

So smaller or evener writes would gain 0.04 ms, and we left them.

That was the wrong suspect. We then traced the real server's system calls for 8 s. Its forces of over 0.8 ms
took 1,883 ms in all. A force may meet several things.

| A force met | Forces | p50, µs | p99 | Of those 1,883 ms |
|---|---|---|---|---|
| Nothing | 4,941 | 321 | 861 | 83 |
| A scan's reads of old versions, up to 32 at a time | 3,090 | 660 | 2,791 | 1,416 |
| A page write of 64 to 128 KiB | 2,676 | 533 | 2,631 | 872 |
| Zeros for a new segment, 512 KiB at a time | 550 | 1,027 | 4,033 | 559 |
| A sync | 273 | 547 | 4,413 | 102 |

So scans now read four pages at a time while commits use a quick disk, and zeros go 64 KiB at a time. With both
switched on and off each second for 40 s, the median second's edit p99 was 4.2 ms against 4.9, and the design
checks kept their pace. The two were not timed apart. A scan that needs the disk for every page is slower for it.

## A small disk

The log takes twice its tail while design checks run, since they keep the segments that were unfolded when they
began. On a disk of 20 GB that made them expire, where the first release's did not. The tail now aims at no more
than a quarter of the room for the log, which costs page writes. That run has not been repeated.

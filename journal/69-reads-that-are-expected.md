# Reads that are expected

**Problem.** With [the backlog outside](68-a-backlog-waits-outside.md), 550 attempts a second still lost in `spatial`, against 3,600 commits. Three in five lost over two nodes of the tree.
They had read those from the cache, so the writer did not know that it should wait. Each write failed every update that was open, and all that began during its force.

| Option | |
|---|---|
| Never read such objects from the cache | Not built: a round trip for each level |
| Only delay the first reply while such an object is being committed | Not built. By estimate it leaves 7% of edits to be rerun |
| Lock them in the first fetch | Refused in [entry 42](42-notices-with-their-redo.md): an update could lose over what it never read |
| **Lock them, but let the server take those locks back** | Kept |

The client names what its last two updates both read and did not write, on pages that change twice a second. It relies on none of those locks, and discloses its reads as before.
So a wrong guess costs a writer 4 ms and a round trip, and its own update at most 30 ms.

By itself, in single runs at 0.7 of peak with the switches of 4b563fa2, over seconds 10 to 14:

| | Rerun, % | Edit p50, p99 | Backlog from the start gone after |
|---|---|---|---|
| Without | 5.9 | 8.0, 1,577 | Not in 14 s |
| With | 1.0 | 3.3, 15.2 | 10 s |

At peak, 12 ms in place of 4, here and for a certifier's bar, gave 1.8% against 2.8% and no more throughput. `yard` had an edit p99 of 4.3 ms and 0.44 round trips in one run with all of entries 68 to 71, where entry 44 has 4.0 to 4.1 and 0.42.

In 500 seeds an expected read was confirmed 1,313 times, its lock was taken back 60 times, its wait was given up 42 times and it gave way in 12 deadlocks.
They missed a use after free: a lock that was taken back between two slices of a certification. Later seeds found it, and 151b2578 mends it.

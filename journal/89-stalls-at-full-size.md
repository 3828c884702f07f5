# The stalls at full size

[At 3 billion objects](85-three-billion-objects.md), `yard` stalled for up to 1.3 s, and 10,000 clients were not carried. We suspected the heap, which gives memory back at
its limit, or a pass over all extents under a lock. Both guesses about the stalls were wrong.

## Finding them

A profile shows nothing of a server that is waiting. So a temporary thread watched the commits. Once none had been indexed for 70 ms, it recorded every thread's stack, in the kernel and outside.
Each figure is one run of `bench/scripts/full_size` at 47e4d380 with that thread, on 32 cores, with the server on 8 and in 8 GiB.

| `yard --drift 40`, 40-45 s | Edit p99; max | View p99 | |
|---|---|---|---|
| The control, with no cold objects | 14.7; 103 ms | 1.4 | Commits never stopped. Its last five seconds were slow for edits alone, and we do not know why |
| 3 billion objects | 36.7; 215 | 11 | They stopped ten times, warm-up included. None of those fell in the heap's one purge, of 2.3 s |
| The same, with no purges | 419; 894 | 411 | So it is not the purge. The host withheld 30 s of CPU, and a bug in the script lost the stacks |

All ten records showed the same: a worker in `JobPool::post`, and a reader in `io_destroy`. [The pool joined its idle threads with its mutex held](bugs/idle-readers-stalled-the-workers.md).
Size seems to matter only because the page table takes memory from the cache, so that more reads go to the disk.

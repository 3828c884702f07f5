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

## After the fix

One run each at aef23634, on another such machine, so they did not alternate with those above. No answer was wrong.

| `yard --drift 40` | Edit p50; p99; p99.9; max | View p99 | Target |
|---|---|---|---|
| 3 billion objects in 8 GiB, 90 s, with the scrub at its fastest | 2.9; 8.0; 21.5; 71 ms | 2.5 | T27: p99 of 5, **missed** |
| 150 million real objects, 31 GB, in 4 GiB, 45 s. The host withheld 24 s of CPU, load included | 3.0; 9.2; 19.4; 69 | 2.9 | T9: likewise **missed** |

The stalls are gone. The whole checkpoint took 31 of the 90 s, and their median p99 was 7.1 ms against the others' 7.0. We did not find why the usual second has 7 ms here, and had 5.1 above.
After a kill at peak, with 1.58 GB of log, the first commit came in 6.4 s, so **T8 is missed** too. It had taken 4.8 s.

## 10,000 clients

That collapse is neither of size nor of the pool. These have no cold objects, and are `bench/scripts/yardstick --clients 10000 --seconds 12 --warmup 8 'yard --checks 0 --load N'` at aef23634.
The host withheld 62 s of CPU in their two minutes.

| Times peak | Done | Edit p99; view p99 | Server CPU a transaction |
|---|---|---|---|
| 1 | 100% | 5.8; 1.4 ms | 108 µs |
| 2 | 99.6% | 5.5; 5.4 s | 97 |
| 3 | 70% | 13; 13 s | 95 |

Three times peak is 120,000 transactions a second, which leaves 67 µs each on 8 cores. So **T10 is missed** for want of CPU, though 1af5ea3 met it. A profile before the fix had no one large row:
11% in the kernel's release of spin locks, 7% clearing fresh memory, 6% purging, and no function of ours over 1.5%.

Two purges there took 3.8 and 2.0 s, to give back 1.1 GB. Purging in smaller steps is untried.

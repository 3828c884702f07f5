# 195. The client's CPU, again

The target is three quarters of 0.4.0's CPU. [At full size](127-where-the-time-goes.md) `share` met it, and the others lacked 7% (`spatial`, `keys`), 11% (`yard`), 13% (`tangle`) and 22% (`roam`).
**Of four attempts on the client's mechanics, one paid: 3 to 5%.** That alone closes none of the gaps.

## Where it went

Shares of the clients' samples in %, at 0.8 of peak and full size, at 3562e76c in the default build.

| | `yard` | `keys` | `spatial` | `roam` |
|---|---|---|---|---|
| The kernel: sending, receiving and scheduling | 13 | 10 | 14 | 15 |
| OpenSSL | 4.6 | 4.8 | 6.4 | 7.4 |
| The allocator | 5.7 | 5.1 | 7.2 | 8.4 |
| Finding a page in a hash table | 3.4 | 4.0 | 3.4 | 4.1 |
| Prefetching the objects that the program is about to read | 5.5 | 2.1 | 3.8 | 1.6 |
| Taking in notices | Under 1 | 4.4 or more | 6.3 or more | 8.1 |

No other function of the library has 3.1%.

## How a change was timed

One build's CPU drifts by a tenth between runs, which had hidden [earlier changes](151-the-clients-cpu.md). So two or three builds ran **at the same time on the same CPUs**, each with its own server and 250 clients, at 0.05 or 0.07 of peak.
The five pairs of the second row agree within 0.5%, which suggests that the noise is no larger. The CPUs are idler than at full size, so a transaction costs up to 1.8 times as much, and a gain in computing shows as a smaller share. Each pair of figures is one run.

| Change | µs a transaction, before and after | Kept |
|---|---|---|
| **OpenSSL keeps a connection's buffers.** It freed its 64 KiB read buffer after each message, and that size misses the allocator's cache for the thread | `yard` 249, 241; `roam` 389, 371 | Yes. A connection holds 80 KiB more |
| [Three changes to overlap memory misses](195-overlapped-misses.patch): a copy's lines and image are prefetched at its first use, a fetch's base is let go so that a part can be merged in place, and a transaction's pages lie side by side in a table of their own | `yard` 257, 257; `roam` 408, 407; `tangle` 439, 440; `keys` 511, 509; `spatial` 436, 436 | No |
| [A reply's pages stay in its frame](195-pages-in-their-frame.patch) until they are cached or joined, and private guesses share one block. The patch is a prototype, and leaves pages that are set aside dangling | `yard` 303, 305; `roam` 414, 410; `tangle` 456, 457 | No |
| [Fewer clocks](195-fewer-clocks.patch): an update's second read of a page reads none, and the kernel is asked for the time of arrivals only every 300 ms | `yard` 303, 299; `roam` 414, 412; `tangle` 456, 453 | No. For 1%, a paused update would meet conflicts, and heartbeats would report older times |
| Prefetching objects into the second-level cache, and not the first | A small program that reads 100 cold objects: 5.5 µs, 6.3. With no prefetch, 10.3 | No |

The second row's three changes were timed only together, since their sum was nothing.

## Wrong guesses

- **The profile's hottest lines looked like misses that could overlap.** They are first touches of a copy, of its image's count of owners and of a table's slot. Prefetching them saved nothing in five profiles.
  Perhaps the wait only moves to the prefetch, or is for the address's translation or for code. With no hardware counters, that was not settled.
- **One arena for each reply had been on the list from the start.** It saves at most 1%: most pages are cached, and need their own memory anyway.
- **The allocator's share looked like many small allocations.** The part that could be saved was one large one, inside OpenSSL, whose stacks have no frame pointers. In a later profile of `roam`, at a quarter of full size, the allocator has 6.7%, and no caller has over 1%.

## What stands in the way

The benchmark's own work, the kernel and TLS are about 40% of `yard`, and the rest has no row that a change of mechanics has moved.
What is left to gain is in doing less: fewer renewals of the lease, fewer notices, and fewer bytes that `roam` is sent and never reads.

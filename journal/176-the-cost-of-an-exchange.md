# 176. The cost of an exchange, and why it barely moved

**Problem.** `roam` needs about 120 µs of the server for a transaction, and took 160 to 200. The hope was that the fixed cost of an exchange, and the copies of its bytes, would give a fifth of that. **They gave 1 to 2%.**

## The ledger

Full size at 3562e76c, on 8 Xeon cores, in percent of the server's samples.

| | `yard` | `spatial` | `keys` | `tangle` | `roam` |
|---|---|---|---|---|---|
| Kernel: sending | 10.5 | 16.3 | 14.8 | 12.3 | 14.0 |
| Kernel: receiving, `epoll` and sleeping | 5.7 | 6.0 | 5.1 | 4.8 | 4.3 |
| GnuTLS | 7.9 | 12.7 | 11.4 | 8.0 | 12.7 |
| Gathering the named pages | 3.7 | 3.8 | 8.3 | 5.7 | 10.4 |
| Following, and making its parts | 0.2 | 0.2 | 0.3 | 3.9 | 11.2 |
| Encoding and decoding | 3.0 | 5.2 | 6.3 | 4.9 | 5.8 |
| The allocator | 3.1 | 3.0 | 3.5 | 3.2 | 3.2 |
| Channels, connections, sessions and the scheduler | 13.9 | 14.7 | 14.4 | 13.1 | 12.5 |

The last row looks like the place to work. But it is a hundred functions, of which the largest has 0.6%, and their samples are first touches of cold data and cold code.

The counts have no waste to remove. In `spatial`, for 25,200 reads a second there were 2 that found nothing, 26,600 sends of which none was cut short, and 15,300 calls of `epoll_wait`. No socket is ever re-armed.
The heap was already in huge pages.

## Each change by itself

A quarter of full size, on 2 cores of a busy machine. A transaction's CPU drifted by 7% between runs of one build, and no change here showed in it. So these are shares of the server's samples, in two runs of each build, which agree to about 0.3.

| Change | Row | Before | After |
|---|---|---|---|
| "Walk each named page once for its part" | Gathering, in `roam` | 8.5, 8.6 | 7.8, 7.9 |
| | Making followed parts, which shares the code | 2.8, 2.8 | 3.1, 3.3 |
| "Send a set of objects as its gaps and lengths" | Encoding and decoding, in `roam` | 4.2, 4.6 | 4.1, 4.4 |
| "Encrypt the rest of a large frame from where it lies" | Channels, in `yard` | 1.0, 1.1 | 0.7, 0.8 |
| "Let the allocator's tables have huge pages once they are large" | The allocator, in `yard` | 3.1, 2.9 | 2.9, 2.9 |
| "Overlap the first memory misses of a turn", with "Keep a session's pending replies in a list" | Channels to the scheduler, in `roam` | 11.7, 11.8 | 11.5, 11.0 |
| "Encode a large reply outside its connection's latch", and "Have background threads spin only briefly for a latch" | Spinning, in `yard` | About 1.4 | Not measured again |

The first row's "after" is of a later build, so other changes are mixed in. The sets' encoding saves bytes too, but under 1% of `roam`'s.

"Send up to three slices of a reply at a time" was judged by counts, on 4 cores, in one run each. A reply of over 64 KiB used to take a turn for each further slice, and such a turn calls another worker.

| Each second, before and after | `yard` | `spatial` | `roam` |
|---|---|---|---|
| Calls of `epoll_wait` | 13,385; 12,412 | 15,319; 13,293 | 16,961; 14,909 |
| Workers woken by another thread | 1,725; 1,229 | 1,851; 1,548 | 1,015; 1,003 |

## What lost

| Trial | Result |
|---|---|
| "Map the server's code in huge pages" | One `madvise` did map 6 MB of it so. Strake's own code took 3% less in `yard`, which is 0.6% of the server, and the same in `roam`. Reverted |
| Early heartbeats, in the commit that is misnamed "Send heartbeats only when they are due" | I took 1,165 tiny reads a second from 1,000 clients for heartbeats. With the change there were 1,150. Heartbeats already go along with messages. Reverted |
| Building each found object in its list, to spare a stall on narrow stores | Those instructions had 0.7% of the samples. Gathering went from 7.8 and 7.9 to 8.5 and 8.2. The stall had only stood in for the memory miss behind it |
| Prefetching into the second cache, not the first | A core copies random objects of 220 bytes in 42 to 50 ns each with any hint, and in 50 to 53 with none |

**My wrong guess** was that an instruction with many samples is a cost that can be removed. In this code it is usually where the processor waits for memory, and the wait moves to the next instruction.

## Not built

| Option | Why not |
|---|---|
| Gathering straight into the wire buffer | The copy that it saves has 0.5% of `roam`'s samples. The other copies are the first touch of the store's memory, which stays |
| Sending each record by itself, with no copy between | The copy has 0.3 to 0.6%, and a further system call should cost as much |
| Taking several requests through each stage together, to keep its code warm | A crowded server already reads and decodes a round of requests before it serves them. On paper the sends would gain 1 to 2% |
| A longer patience for the worker that stands by | It wakes 3,000 times a second, which is about 1% of `yard`. But its patience bounds what a stalled worker adds to an edit |
| A latch with a cheaper unlock | About 1%, on paper. The simulator and `scripts/shake` find their places to switch threads through the C library's mutex |
| A TLS library with wider AES and a lean record layer | AES is about half of GnuTLS's row, and its fixed cost the rest. Debian 12 has no such library ([132](132-gnutls-in-the-server.md)) |

## What stands in the way

- **The kernel and TLS are 24 to 35% here, and 44% of `roam` on a Zen 3 virtual machine.** There a send costs 22 µs, half of it the interrupt that wakes the client over loopback. There are 1.04 to 1.08 sends for each read, so only fewer messages can lower this.
- **Gathering is bound by memory.** One core copies cold objects at about 5 GB/s, and each page costs three or four dependent misses before its first object. Only fewer objects and pages in a reply can lower this.

## Many connections

`yard` at half of peak on 2 cores took 57.6 µs a transaction with 500 clients, and 59.7 with 2,500, which made a fifth more round trips. So an idle connection costs little.
Compilers ran on the server's cores during the second run, and its waits say nothing. 10,000 clients were not run.

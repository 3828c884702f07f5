# 151. The client's CPU

The clients spent three times what the ideal ones do. The aim was half, and the target three quarters. **These changes reach neither:** together they save a tenth at most.

All figures are at a quarter of full size (500 clients on 5 CPUs, at 0.18 of peak, or 0.12 in `tangle` and `roam`), in the default build, on a machine whose other CPUs were overloaded.
The CPU of one build moved by a tenth from run to run. So a change is judged by its share of `perf`'s samples, and by counts. Each share is from one profile of 7,000 to 17,000 samples.

## Where it went

| % of the clients' samples, at 8755623d | `yard` | `keys` | `tangle` |
|---|---|---|---|
| The benchmark's own work and checks | 24 | 17 | 12 |
| The kernel, for the library | 12 | 11 | 13 |
| TLS | 9 | 7 | 9 |
| The allocator | 6 | 6 | 10 |
| The library's own code | 49 | 59 | 56 |
| Of all those: taking in notices | 0.4 | 6.6 | 9.7 |
| Decoding | 2.5 | 3.7 | 5.9 |
| Looking up keys | | 14 | |
| Writes | 4.2 | 2.1 | 1.7 |
| The link's thread: renewals, ticks and callbacks | 12 | 4 | 6 |

The profile is flat: no function has 6%. A client runs a transaction every 60 to 80 ms, and so finds nothing in the processor's caches. Its cost is the number of cold lines that it touches, at about 0.2 µs for each that the next step depends on.

## Each change

| Change | Shows in | Before | After |
|---|---|---|---|
| Writes go into an arena, and a page's list holds 8-byte entries | `yard`: share of `write`; allocations of an edit, with the splice | 4.2, 4.8; 215 | 3.0, 3.2; 76 |
| A splice copies unchanged stretches whole, or leaves them in place | `keys`: share of notices | 6.4, 6.6 | 4.7, 4.8 |
| | `tangle`: share of notices; of joining replies. Retaining objects changed its traffic too | 9.7; 5.1 | 7.3; 2.0 |
| | Share of applying own commits, in `yard`; in `tangle` | 1.7; 2.4 | 1.2; 2.7 |
| A notice's redo is read in its frame | `keys`: share of decoding; allocations of a view, with the splice | 3.7; 68 | 2.3, 2.4; 40 |
| No tick is left due after a transaction, and no needless `epoll_ctl` | `yard`: share of the link's thread | 11.5, 11.6 | 10.0, 11.2 |
| A leaf is prefetched whole at its second key; hints need no mutex; sought keys are appended | `keys`: lookups, as a multiple of the benchmark's own work | 0.76, 0.83 | 0.71, 0.74 |
| The table of a transaction's pages is reused | `yard`: the allocator | 6.8 | 6.4, which is noise |
| Sets of serials are searched without branches | An import: share of that search | 4.4 | 4.0, which is noise |

The codec and the sets of serials became cheaper in the same hours, and are in the later column too.

| Everything, with the other changes up to 5f54304c: one pair | `yard` | `keys` |
|---|---|---|
| Client CPU, µs a transaction | 226 to 202 | 488 to 420 |
| The same, as a multiple of the benchmark's own work | 4.3 to 4.0 | 5.8 to 5.3 |
| An edit's thread, µs | 506 to 441 | 1,025 to 856 |

The second row is the safer one, since the host's drift cancels in it. It says 6 and 9%.

## Wrong guesses

- **Allocations looked like the cause,** at 450 for an edit in `keys`. Removing over half of them took the allocator from 6.9 to 5.5%. What remains is mostly images of pages, which outlive their reply and so cannot share an arena.
- **Ticks looked like most of the link's thread in `yard`.** It is the renewals of the read lease, each a cold exchange through TLS.
- **Searching hashed serials looked like mispredicted branches.** It waits for memory.

## Not built

| Idea | Why not |
|---|---|
| Keep a notice's redo, and apply it at the first read | A client asks for redo only where it soon reads the page, so most would be applied anyway, and every reader of the cache would need the check |
| Leave a reply's pages in its frame | Only those that are joined to a cached part would gain: a third of them in `tangle`, or about 1.5% by estimate. The rest must be copied to be aligned, and not to keep the frame alive |
| Read no clock for an update's second read of a page (0.9% in `yard`) | An update that pauses past its lease would then get a conflict, where it now fetches |
| One pool of scratch memory for the process | It is warm only where one process holds hundreds of connections, as the benchmark's does |

## What the exchanges of `keys` are for

| | Count | Why |
|---|---|---|
| A view | 1.17 | One confirms and refreshes its cache. The rest are mostly scans of the newest entries, which no cache can hold |
| An edit | 3.12 | One likewise, one to lock its new key's absence at the busy end of an index, and the commit |
| Reruns | 0.1% of edits | |
| Splits | 0.3% of the clients' CPU | One for about 150 edits, by the size of its keys |

Only an edit's second exchange could go, which is 8% of all. The server would have to place the key at the commit, and `bind` could then no longer throw `AlreadyExists` at once. That was not built.

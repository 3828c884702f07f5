# A short cut to the newest image

**Problem.** `roam` took 305-344 µs of the server for a transaction, where 02f84ef took 205. A transaction is sent parts of about 30 pages. In a profile at half
scale, finding their images was 15% of the server: `Chain::recipe` 6.3%, `Chain::as_of` 3.0%, `PageIndex::recipe` 2.7%, and their mutex. Those are memory misses, each of
which waits for the last: the shard's table, the chain's versions, the cache's entry, and the image's count of owners. None can begin before the mutex is held.

| Option | |
|---|---|
| `PageIndex::warm`, as for commits | Not tried. It takes each mutex twice, and overlaps only pages of one extent |
| 02f84ef's `ResidentPages` | Not tried. It counts no owners, but every freeing of an image must then wait for readers, which the bound on memory does not allow for |
| **A table that the page's id indexes** | Built. A place is one cache line with its own lock, and can be prefetched from the id alone. So can the image, a step later |

The table lists only images that the cache owns, and an entry unlists itself as it goes. So eviction and the bound on memory are as before. A place is used only if
its commit is the page's newest. A reader that meets a collision, an old version or a held lock takes the old way.

**By itself,** in single runs on a shared machine:

| `roam` | Without | With |
|---|---|---|
| Share of the server's samples in finding images, at half of peak | 12% | 4.3% |
| Server µs, at 0.3 of peak with 600 clients, by a switch | 262 | 243 |
| The clients' µs in those two runs, which shows the host's drift | 394 | 423 |

**What is left** is flat. The kernel has 34% of the server, 15 points of it in waking and switching threads. TLS has 11%, copying 5% and the allocator 4%. No function of ours is over 2%.
`roam`'s bursts are 1.8 times peak, which needs about 115 µs. By this profile the kernel and TLS alone take 100, so cheaper gathering cannot get there. It takes fewer messages.

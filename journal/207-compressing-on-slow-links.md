# Compressing on slow links

Each start of a remote tool fetched 49 MB in 11 s, and the target was a third of the bytes at no cost to near clients. [An unreleased version](unreleased/69-compressing-on-slow-links.md) had chosen the
codec and its unit: Zstandard at level 1, with one frame for a reply. This keeps those, its budget and its back-off. It changes four things.

| Then | Now | Why |
|---|---|---|
| A client asked once two replies had been slow | A client that is 5 ms away or more asks at once, and stops if its replies prove fast | The replies that judged the link went as they were, and a short task had no others |
| Any client might ask | A nearer one never does | A server at its limit delays replies as a slow link does. So near clients would have asked for more work at the worst time |
| The scans' threads compressed | Two threads of its own do | A scan's thread waits for its turn at the disk, and an interactive view would have queued behind it |
| `bytes_received` counted the expanded size, and `bytes_saved` the rest | It counts what crossed the link, and there is no option to turn this off | `Counters` and `Options` cannot grow without a rebuild of programs. The client's pace also wants the link's own speed |

The worker copies the contents out of the reply, which may borrow its stack. After that the reply is always sent as a frame, since Zstandard stores what it cannot shrink. So there is no way back to undo.

## Figures

`strake-bench paths cad` on the Duplex Apartment, 30 ms away. One run each, on two CPUs of a busy machine. The build after is at `-O1`, so compare the bytes rather than the times.

| | Bytes before | After | Share | Time before | After |
|---|---|---|---|---|---|
| A cold scan of the model at 50 Mbit/s | 3,337,520 | 649,074 | 0.19 | 888 ms | 443 ms |
| Opening one element on a new connection, mean | 26,525 | 9,593 | 0.36 | 67 ms | 69 ms |
| The same with a hint | 20,454 | 8,474 | 0.41 | 62 ms | 66 ms |

The unreleased version put 0.92 MB on the link for that scan. Opening one element just misses the third, and its time is all round trips.

A near client pays one byte in each fetch and one in each reply, and the server one test of a flag.

## Not done

- A link that is slow but short, such as 10 Mbit/s within one building, is not compressed.
- Nor are the reads of an update, other than its scans. They hold locks, and would wait for threads that give way to all else.
- Nor are commits, which the server would have to expand on their path.

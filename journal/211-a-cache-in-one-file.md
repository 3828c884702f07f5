# A cache in one file

## The problem

Each start of a remote tool fetched its whole model. T21 asks that it fetch only what has changed, and open 100 MB at 50 Mbit/s in 2 s.
[An earlier design](unreleased/68-a-cache-that-outlives-the-process.md) kept pages in SQLite as they came. It could crash its host through SQLite's locks, and took 3 to 12 times the CPU.

## What was chosen

The memory's cache is written to one file when the connection closes, and read when the next one opens. The file is replaced by a rename, so there are no locks, no library and no work
while the program runs. Its copies are untracked, as after a reconnection, and the existing requests confirm them. Two rules are new:

- A stored copy serves no view until a reply has confirmed it. An untracked one otherwise serves views of its own time, which would pass by an `ungrant`.
- The `Hello` names the file's state with its commit's epoch, and the server says whether it has that. An old disk gives the same numbers to other commits. A witness would have shown that too, but would let a forgotten file stop a server.

The price is that the file is no larger than `cache_bytes`, and that a killed tool saves nothing. SQLite was not built again.

## Figures

100,000 objects of 1,000 random bytes, read from Python through a relay of 30 ms and 50 Mbit/s, from before `connect`. The bytes alone would take 16 s. One or two runs each, under a load average of 90.

| Opened by | Unchanged | After 500 objects changed |
|---|---|---|
| One prefetch | 0.7 s, 4 trips, 0.33 MB | 0.7 s, 4 trips, 0.85 MB |
| One read after another | 0.8 s, 14 trips, 0.16 MB | 1.4 s, 22 trips, 2.3 MB |
| A scan | 2.2 s, 60 trips, 0.19 MB | 2.3 s, 60 trips, 3.5 MB |

The prefetch and the scan were timed before the two changes below. **A scan misses the 2 s,** since it has at most 256 pages in flight however small their replies are.
It also fetches all of a changed page, which is more than "what changed and 2%", and so does a read once the server has folded the change.

## What went wrong

| One read after another | Unchanged | 500 changed |
|---|---|---|
| At first. The server tracks nothing for a view that is over a read lease old, so nothing was confirmed for it | 94 s, 3,033 trips | Not run |
| A long view's misses also confirm 1,024 stored copies, at its snapshot | 0.8 s | 18 s, 567 trips |
| A young view's confirmations ask for what has changed | 0.9 s | 18 s, 555 trips |
| So do a long view's, for whole pages | 0.8 s | 1.4 s, 22 trips |

A long view still takes a round trip for each changed page of which only a part was stored.

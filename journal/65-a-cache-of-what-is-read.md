# A cache of what is read

**The problem.** `keys` completed 21-31% of the peak. Even at 0.4 of it, a transaction took 3.7 round trips and was sent 50 KB, where its client lacked 7.5.

**The least that it needs.** A view needs one exchange, which can carry its crew's changes as redo: about 8 KB. An edit needs that, one to find its new key absent, and its commit.
One view in ten scans the newest keys, and one in fifty is somewhere new. That makes 1.4 round trips and about 11 KB.

**The ledger** came from a trace of every reply, by kind of page and by what the cache had of it. The guess had been that rebinding outdated leaves. That was wrong: redo already kept nine in ten of them whole.

| For each transaction, before | Round trips | KB |
|---|---|---|
| First exchanges, with redo and refreshes; binds, scans and commits | 1.33 | 12 |
| **Pages that the client had read, and did not have** | 0.9 | 14 |
| Leaves and objects whose notices came without redo | 0.15 | |

A client reads 4 MB, in runs of 40 objects. The pages and leaves that those lie in take 8.4 MB, which is its whole cache. Its first long view also guessed 16 neighbours at every other miss,
filled the cache with those, and then cached nothing more.

These are single runs of 40 clients at the peak's rate each, with the full model, on a busy machine. Each row includes those above it.

| | Round trips | KB |
|---|---|---|
| Before | 2.45 | 27.3 |
| The clock shrinks a whole page to the objects that were read, before it evicts it | 1.94 | 19.4 |
| Unread neighbours may take only a small share of the cache; redo comes with every message, and for leaves without first earning it; [the busy end](66-the-busy-end-of-an-index.md) | 1.40 | 12.7 |

The changes of the last row were not measured apart. A transaction marks what it reads in 256 bits of its own part, so a view still takes no mutex.

## What failed

- Compacting the cache when a long view finds it full (e4881035). It dropped objects that the view then read from its own parts, and the room that it made went to more guesses.
- A thirty-second of the cache for unread neighbours, as in the last row. A random walk through 8 MB then took 706 messages, where its test allows 200. It is an eighth, and a long view may fill fifteen sixteenths.
- Telling a leaf's notice by its serials, in the server, was dropped on paper: after a restore, users' serials look like hashes too.

## Not built

A lookup that brings its neighbours' objects. The misses that it could spare are now 0.05 round trips a transaction.

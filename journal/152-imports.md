# 152. Imports of random keys

One connection bound 33,000 to 44,000 random keys a second, nearly all of it the client's CPU. The target is 200,000, into an index that others use, with a round trip for 100 keys or more.
**The rate is missed:** it is two to three times what it was with large commits, and little better with small ones.

The keys have 22 bytes, and the index starts empty. Four other connections each bind a key and look one up, every 20 ms. The server had 2 CPUs and the clients 5, on a machine whose other CPUs and disk were overloaded.
Each figure is one run of a small program. `strake-bench paths indexes` now does much the same.

| Thousands of keys a second (the client's CPU for a key, in µs, in the last quarter) | 400,000 keys, 1,000 to a commit | A million, 10,000 | A million, 50,000 |
|---|---|---|---|
| Before | 46 (31) | 46 (29) | 51 (25) |
| Batches are sorted, and go a leaf at a time | 67 (23) | 102 (18) | 156 (8.4) |
| And pages are spliced | 72 (19) | 101 (17) | 146 (12) |
| And a split writes under one hold of the mutex. The disk was busier | 46 (21) | 88 (15) | 129 (7.7) |
| Keys for a round trip now, in the worst and best quarters | 96, 122 | 183, 259 | 139, 337 |
| The server's CPU for a key, before and now | 10, 8.3 | 9.1, 5.1 | 7.8, 3.2 |

The server's own changes of the same hours are in these too. The importer was never rerun, and the others twice at most.
With 100,000 keys to a commit it bound 99,000 a second, and 4 of its 10 commits were rerun. That was not tried before the change.
`paths` gave 33,000 and 100,000 a second for a million keys, with 1,000 and 50,000 to a commit, while the whole test suite ran beside it.

## The cause

A batch was a prefetch and then a loop of single binds, in the caller's order. So each key descended the tree five times, took the client's mutex about 25 times, and came to a cold leaf.

Now a batch is sorted. The keys of one leaf share a descent, a read of the header, one hold of the mutex for their buckets and one for their absences. A single key takes the same path, as a batch of one.
The draft keeps a removed key's node for its undo, in place of a second copy of the key.

## What is left

| Cost | Size | Would need |
|---|---|---|
| With 1,000 keys to a commit, nearly every key has a leaf to itself. Both ends lock that leaf, and the client copies it | 20 µs in the client and 8 in the server | Buffering inserts above the leaves, which is another kind of tree |
| A split moves half of a leaf, so each key is moved about once, with two locks and two records | A third of the client's samples, on another thread | A record that moves a range of keys between pages, which redo for one page cannot express |
| The importer waits for each fetch and commit | About 2.5 of 8 µs, with 50,000 to a commit | A second importing thread, which was not measured |

Writing a split's keys under one hold of the mutex took the library's time in the kernel from 8.9 to 6.5% of the samples, and gained nothing that showed in the rate.

# Batches of keys starved at a full leaf

**Found by** an independent test, by a model, in which crowds bound batches of distinct keys at one end of an index.

**How it showed.** With 60 connections and 50 keys a batch, 61 of 773 updates threw `Conflict` after 60 s. Before 0a094d72 none did, but 300 connections with 100 keys failed then too.

**Cause,** from reading. Batches outran upkeep until the leaf passed its mark. Each inserter then tried for half a second to have it split, lost that time waiting for the others, and split it under its own locks.
So did any that saw the leaf pass the mark only as it wrote its keys. They defeated one another, and 0a094d72 had made each attempt eight times as large.

**Fix.** Those who need room queue for a lock on the root's page, and look again when they have it. Only its holder splits, by itself if upkeep gives way, and it then keeps the lock until it commits.
Batches queue from 256 KB again. What others add after that look makes nobody split: [the server refuses](others-keys-gave-limit-exceeded.md) what does not fit.

In a first version (67bdd6f9) a holder with a small batch still left the leaf alone below 2 MiB, so each in the queue spent its half second in vain. One run stalled for 15 s, and the test took 116 simulated seconds.

Both crowds now have no error, nor have 400 connections with seven keys of 1,000 bytes. In five rough runs on eight shared cores, the slowest update took 2.7 s, and no run had more than two reruns.

**Test.** `FullLeaf.ACrowdWaitsWhileOneOfThemSplitsIt`, in which 360 updates took 385 runs before. A first version, with one batch from each of 20 clients, passed without the fix.

**Left.** Updates that bind keys in a leaf which they have scanned do not queue, since no split could pass their locks.

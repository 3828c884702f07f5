# Absences that outlast a split

**The problem.** An inserter proves its key absent by locking the key's bucket and its leaf's header, and a split writes that header. So a split either waits for every
open inserter, and bars new ones meanwhile, or defeats them. Upkeep chose to wait and then give way, so one slow inserter let a busy leaf grow without bound.
An import chose to defeat them, which was [U5](bugs/U5-imports-conflict.md). At 4,000 inserts a second the end of an index must split every 40 ms.

| Option | Why not |
|---|---|
| The server places keys and splits leaves | The ideal for round trips. But it would need each leaf's state in log order, and the disk, inside the core, and clients would no longer make the redo. Not built |
| A lock for each key, named by tree and hash, in place of the header's | Every insert must then take one, even into a leaf of its own making: millions for a load. With the 32 bits that a serial has, two imports of 20,000 keys collide one time in ten. Not built |
| Look through a view, and confirm at the commit ([02f84ef](unreleased/36-keys-kept-aside-until-the-commit.md)) | A `bind` is then no read of the update's state, and a load that looks up first still holds the header |
| Copy a leaf's bucket locks to each leaf that comes of it | The server cannot tell where a hash belongs, so 20,000 locks and 100 leaves make two million. Not built |
| **Trade the header's lock for the keys, when a split asks** | Chosen |

Until someone wants the header nothing changes: no new lock, message or round trip. Then the holder's link thread answers with 64-bit hashes of its absent keys, as it would answer a callback.
The server checks commits against those only while there are some, and turns a match into an ordinary lock on the bucket being written. So waiting, overruling and deadlocks needed no new rule,
and no stored format changed. New keys wait in a draft, since their leaf may change. An import has its leaves split by upkeep's own small transactions before it writes into them.
That replaced the import's own half-split, with its heirs.

## Figures

Single runs on 16 cores of a busy machine, with a program that does nothing but use one index.

| 400 clients, 4,000 inserts and 3,000 scans of the newest 20 a second | Insert p50, p99 (ms) | Scan p99 | Reruns |
|---|---|---|---|
| Falling keys, the release | 2.1, 10.7 | 3.1 | 0 |
| Falling keys | 2.1, 8.8 | 2.8 | 0 |
| Rising keys | 1.7, 17.7 | 5.9 | 0 |

**A wrong guess:** the end of an index by itself was not what bound the release. It fails there once inserters are slow, as they are in `keys` when the machine is full.
With one inserter in ten thinking for 50 ms after its bind, there is still no rerun, and p85 is 8.1 ms.

| Eight importers, five commits of 19,000 keys each, into an empty index | Seconds | Runs for 40 commits |
|---|---|---|
| Each in its own range | 0.95, 1.09 | 40 |
| Keys interleaved in order | 10.7 | 40 |
| Random keys | 10.8 | 40 |

The last two take a round trip for about every other `bind`, since no leaf stays retained. `bind_many` is for that.

## What failed

Reading absences from the cache once the header is locked (79c3a73, with ce10db6) took the second row to 3.5 s. But a wide commit's notices name whole pages, which fails reads that are
not yet disclosed, and the third row then lost 12 runs and 5 of 40 in two tries. cd752e6 took it out.

## Checks

The old seeds hardly split a leaf under an open update: no hint went out of date in 30 of them. From seed 800 on, one in four now has keys of 1 KB that come and go in runs around six contested ones.
2,000 seeds made 1,952 trades, 916 locks from traded keys and 78 splits ahead of an import, and none failed.
With the search of commits for traded keys taken out, 13 of them fail, as do three of `K2.*`. Another 500 seeds did not notice that.

## Left

- Past 100,000 keys an update splits by itself, and so meets another that does.
- A split still waits one round trip for a distant inserter, and near ones wait behind it.
- A bind at a busy end takes two round trips, since the branch above is never current. A seek that locks the leaf it finds would make that one.

# U5: imports of different keys conflict

**Found by** an independent test of the library, by a model.

**How it showed.** An update that bound 40,000 keys beside small editors ran 18 times in 33 s, and ended in a `Conflict`
over an object that the user never made. After a first fix, four importers of 40,000 keys still took 48 runs for 12 commits.

**Cause.** An import split a shared leaf itself once that had spilled to 256 KB. That writes the leaf's header, which every open inserter
has locked to prove its key absent. The server knows nothing of trees, so its errors named buckets and headers by id.

**Fix.** A header's lock is [traded for the keys](../50-absences-that-outlast-a-split.md) that it showed absent, and an import has its leaves split before it writes into them.
An update notes which key led it to each bucket and page, and its errors name the index and the key, or the range.

**Tests.** `KeyConflicts.DoNotComeOfTwoImportsIntoOneLeaf`, which was the known failure, `K1.*`, `K2.*`, `Import.U5*` and `KeyConflict.U5NamesTheIndexAndTheKey`.

**Cost.** An update keeps a copy of each key that it uses, and locks each of the first 100,000 that it adds to shared leaves. Past that it splits by itself,
which defeats no smaller inserter. `object()` of a conflict over a key is zero.

**What failed.** Splitting at 2 MiB instead was built and measured. Two imports of 20,000 keys then both committed, in
5.5 s instead of 1.3 s. Of four imports of 40,000, two still lost. In so wide a leaf 32-bit hashes are likely to
collide, and a page holds only 4 MiB, so that only moves the limit.

The first fix had the import move only its own items, which spared users of other keys but not other inserters. It was then thought that a cure needed a new format of tree. It needed only a new message.

# U5: imports of different keys conflict (partly open)

**Found by** an independent test of the library, by a model.

**How it showed.** An update that bound 40,000 keys beside small editors ran 18 times in 33 s, and ended in a `Conflict`
over an object that the user never made.

**Cause.** An import splits a shared leaf itself once that has spilled to 256 KB. It locked the whole leaf to do so,
and it writes the leaf's header, which every open inserter has locked to prove its key absent. The server knows nothing
of trees, so its errors named buckets and headers by id.

**Fix.** An import moves only its own items, so it no longer loses to edits of other keys. An update notes which key led
it to each bucket and page, and its errors name the index and the key, or the range.

**Tests.** `Import.U5*` and `KeyConflict.U5NamesTheIndexAndTheKey`, which failed without the fix.

**Cost.** An update keeps a copy of each key that it uses. `object()` of such a conflict is zero.

**Open.** The import still writes the header, so it defeats whoever else is adding to that leaf as it commits.
`update` reruns them: four importers of 40,000 keys took 48 runs for 12 commits, and none failed.
`U5_disjoint_keys_conflict` shows it.

**What failed.** Splitting at 2 MiB instead was built and measured. Two imports of 20,000 keys then both committed, in
5.5 s instead of 1.3 s. Of four imports of 40,000, two still lost. In so wide a leaf 32-bit hashes are likely to
collide, and a page holds only 4 MiB, so that only moves the limit. It was taken out.

Keeping the keys aside until the commit was not built: the import would still have to lock the header, or its lookups
would not be serializable. A cure needs a lock on a key's absence that does not depend on its leaf. That is a new format
of tree, which released libraries would not honour.

A last review before the release found no smaller cure, and changed nothing. An import that wrote no header would have to
leave all of its keys in one leaf, which is the limit of 4 MiB above.

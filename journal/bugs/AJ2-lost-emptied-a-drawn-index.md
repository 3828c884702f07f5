# AJ2: `strake lost --erase` emptied an index whose leaves and name were sound

**Found by** an independent test of recent fixes, by a model.

**How it showed.** In a restored database, an index lost its root and the table of drawn ids. All 3,000 keys were gone.

**Cause.** Lost roots were sought by their keys' hashes only if names of indexes were lost.

**Fix.** They are always sought. If one name has no tree, one tree has no name, and no name was lost, the two are joined
under the old id. Otherwise nothing says which is whose, and a guess could give wrong answers. So each such tree is named
`lost index N`, and each such name gets an empty index.

**Tests.** `Catalogue.AJ2*`, which failed before. They replace `O2AnIndexThatLosesBothIsNamedAndEmptied`, which expected
the loss. `O2OneThatLosesItsLeafToo*` keeps its checks. The first script failed before the fix, and holds.

**Cost.** One more pass over the pages of trees, if nothing leads to a damaged one.

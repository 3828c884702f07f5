# AJ1: `strake lost --erase` destroyed keys on sound leaves

**Found by** an independent test of recent fixes, by a model.

**How it showed.** An index of 40,000 keys lost its root and one inner node, and no leaf. The command erased 2,496 keys.

**Cause.** A lost branch was rebuilt in place, from the stray nodes exactly one level below it. Nothing adopted those
further down. Two more cases turned up in reading: a leaf whose keys were all still in its donor fitted no tree, and a
damaged leaf forgot its donor, and so the keys there.

**Fix.** A tree that has lost any branch is taken apart into the subtrees that have lost none. Stray subtrees join it by
their keys' hashes, and new branches are built above them all, by the code that splits branches. Keys in a donor that no
leaf leads to are inserted again. Only a leaf with no key is ever discarded. The report gives the gaps between the leaves
that were found, in place of a lost branch's whole range.

**What was rejected.** Rebuilding each branch at its own level, whose children may not fit one page. And rebuilding
every branch, which would make a lost root cost a commit as large as all of them.

**Tests.** `LostNodes.AJ1*` loses 35 mixes of nodes in three trees of four levels. Of those, 24 failed before. The first
script failed before the fix, and holds.

**Cost.** The keys in donors are looked up once. One commit writes all the new branches, so the command refuses, with
nothing erased from any index, if those exceed a transaction's limit. A lost inner node that nothing leads to cannot be
told from a lost leaf, so the report may name the range of an empty leaf too.

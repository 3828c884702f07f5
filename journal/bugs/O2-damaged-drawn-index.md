# O2: in a restored database, erasing a damaged root destroyed its index

**Found by** an independent test of the operator's tools, by a model. The fixes of W4 and W5 caused it together.

**How it showed.** `strake lost` said that the damage cost no key. After `--erase` all 5,000 keys were gone, and dumps
failed for good.

**Cause.** An index that is made after a restore has a drawn id, which a table maps to its root. The mender took the id
for the page, and did not know the table.

**Fix.** The root's note now holds the drawn id, so the note and the table each restore the other. If both are lost,
the index is reported and made anew.

**What failed.** The first attempt passed its tests and failed the script. Keys are told to belong to a tree by their
hashes, and keys of up to three bytes often share a hash with another key of another tree. A key must now be in the very
bucket that its hash names.

**Tests.** `Catalogue.O2*`. The first script failed before the fix and holds now, in both modes. Taking the fix out
piece by piece showed that the first tests missed some. The one of short keys used keys of one byte, which shared no hash. It
now uses three bytes, and checks that they do. Two more tests cover the note and the name in the report. Each fails without
its piece.

**Cost.** Eight bytes for each such index.

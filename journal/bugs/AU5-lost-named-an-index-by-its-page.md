# AU5: `strake lost` named an index by a number that is not its id

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** An index that was made after a restore lost its name and a leaf. The lost keys were reported under
`index 16`, which gives `NotFound`, and its new name under its real id.

**Cause.** Holes were named before the catalogue was mended, and by the root's page if no name was known. An index that loses its
drawn id, and gets it back because only one name fits, was misnamed too.

**Fix.** Holes are named afterwards, by the id that the mended catalogue gives their root.

**Test.** `Catalogue.AU5*`, which both failed before.

**Cost.** None.

# AF1: an index that lost its root and its name vanished

**Found by** reading, by a model, and then shown on the real programs.

**How it showed.** `strake lost --erase` said only that names of indexes were lost. An index of 5,000 keys was gone,
though all of its leaves were sound.

**Cause.** Roots were known only by a name, or by reading them.

**Fix.** A key's bucket is a hash that is seeded with its root's page. So if names of indexes are lost, each damaged
page that no tree leads to is tried as that seed, against the leaves that no tree leads to. One that fits is rebuilt and
named `lost index N`. If such pages remain, the command says that an index may have lost all its keys.

**Not done.** An index that keeps its name, but loses its root and its drawn id, was still reported and made anew, until
AJ2.

**Tests.** `Catalogue.AF1*`, which failed before. The first script failed before the fix, and holds.

**Cost.** One more pass over the pages of trees, when names of indexes are damaged.

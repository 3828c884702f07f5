# An update that added to many uncached pages never committed

**Found by** an independent test of adds, by a model, before any release had it.

**How it showed.** A server with 16 MiB held 60 MB of objects, and one client was active. An update that added to 50 of them, chosen at random,
ran 29 times. One that added to 1,000 threw `Conflict` after 30 s, 323 runs and 58,866 round trips. With `begin()`, eight adds threw it.
Nothing was lost. These are single runs.

**Cause.** The store read each page for the commit, and the core then looked for it in the cache, to check that each add fits its object.
The cache need not keep such pages. The commit was refused at the first that it lacked, and the rerun was told of that one object only.

**Fix.** The store's read notes the kind and size of each object that the commit adds to. The read begins after the commit has its X locks,
so neither can change. Keeping the pages themselves would be simpler, but 1,024 spilled pages may take 4 GiB. Both updates now run once, in five round trips.

**Test.** `AddRules.NeedNoRerunOnMorePagesThanTheServerCaches`, which failed without the fix.

**Cost.** None for pages that are in memory. Otherwise a table entry for each object added to, until the commit ends.

**Left.** The store reads nothing for a page whose image it has. If that is evicted just before the check, or some of its redo is only
in the log, the add still costs a rerun.

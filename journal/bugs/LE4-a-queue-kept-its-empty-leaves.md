# LE4: a queue kept its empty leaves

**Found by** an independent test of indexes, by a model.

**How it showed.** Tools took keys from the head of an index, and exited without closing. Each had to read more pages than the last.

**Cause.** Only the connection that emptied a leaf merged it, in the background.

**Tried, and undone.** An update whose scans passed more than 16 empty leaves merged them before its commit returned, and `Known.LE4*` passed. An independent test of that,
by a model, found a commit 50 ms away that took 20 s, with a timeout of 5 (OF1). Merging only the scanned leaves would still add a wait that the promises do not list.

**Not taken.** Merging within every commit that empties a leaf, for the same reason.

**Open.**

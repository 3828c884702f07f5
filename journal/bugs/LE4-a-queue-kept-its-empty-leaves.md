# LE4: a queue kept its empty leaves

**Found by** an independent test of indexes, by a model.

**How it showed.** Tools took keys from the head of an index, and exited without closing. Each had to read more pages than the last.

**Cause.** Only the connection that emptied a leaf merged it, in the background.

**Fix.** An update whose scans pass more than 16 leaves that others left empty merges them before its commit returns.

**Test.** `Machine.head_of_a_queue.*`, which failed before.

**Cost.** That commit returns later, by a few round trips for each leaf that its scan had already paid one for.

**Not taken.** Merging within every commit that empties a leaf. A distant client's mass erase would then wait for minutes.

**Open** (`Known.LE4*`). If only views scan the index, its leaves stay until a neighbour is merged. A view may not write.

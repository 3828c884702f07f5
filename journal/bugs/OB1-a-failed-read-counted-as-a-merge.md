# OB1: a `read_many` that raised counted as a merge

**Found by** an independent test of the clients, by a model.

**How it showed.** After a lost claim, Python's `read_many` of the part and an erased neighbour raised `NotFound`. An old draft then replaced the edit that the program had never seen.

**Cause.** Each object counted as read before a later one failed.

**Fix.** They count only once all have been read.

**Test.** `Machine.failed_reload.*`, which failed before.

**Cost.** None.

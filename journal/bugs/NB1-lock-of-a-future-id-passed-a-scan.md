# NB1: write skew after a lock on an id that no file had yet

**Found by** an independent test of the clients, by a model, from an earlier one's lead. It is in 0.3.0.

**How it showed.** A called `read_for_update` on an id that had not been handed out, and was later given it in a new file. A and B each found that file empty and created an object, and both committed.

**Cause.** A page of no file has no intention lock on one. The commit saw that it held the page's lock, and asked for nothing more.

**Fix.** A write lock counts as held only together with its intention on the page's file.

**Test.** `Scans.NB1*`, which failed before.

**Cost.** One lookup for each page that a commit had already locked.

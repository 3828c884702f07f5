# Q4: a page near its limit refused what did not grow it

**Found by** an independent test of the clients, by a model.

**How it showed.** On a page of nearly 4 MiB, shrinking 30 objects gave `LimitExceeded`. An index whose leaf was that
full refused every `bind`, for good.

**Cause.** Each put counted as growth in full, with no credit for what it replaced or the commit erased.

**Fix.** Where that bound passes the limit, a cleaner tries the redo on the page, and the verdict uses the true size.

**Tests.** `StorePageLimit.Q4AFullPageTakesWhatDoesNotGrowIt` failed before the fix. The script was rerun, and both
cases hold.

**Cost.** Such a commit waits for a cleaner to build the page, as do the commits that queue behind it.

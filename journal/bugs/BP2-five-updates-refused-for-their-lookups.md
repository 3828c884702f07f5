# BP2: five updates on one connection were all refused for their lookups

**Found by** an independent comparison with the earlier release, by a model.

**How it showed.** Five threads of one connection each looked up a million keys in an update. All got `LimitExceeded`.
The earlier release saved all five.

**Cause.** An update puts off locking the file of trees, unless it would soon be refused for its ranges (BB4). That test counted
the update's own ranges, but the limit is on its session's.

**Fix.** The test counts the session's ranges. Past a quarter of the limit, an update locks the file as early as in the earlier
release. `limits.md` now says when that file is locked.

**Test.** `ManyLookups.BP2*` fails without the fix. The first script now holds.

**Cost.** While its connection holds a million runs, an update of over 8,192 pages locks every index with one lookup.

# A grant between a fetch and its reply lost an update

**Found by** an independent test by a model.

**How it showed.** A limited account's update read an object that it was about to be granted. The reply had the page, and the server had taken no lock.
A colleague added 10, the update added 1, and 100 came to 101. With a prefetch, `update` threw a needless `Unavailable` instead.

**Cause.** The right was judged twice: by the core as it dropped the lock, and later by the thread that built the reply.

**Fix.** A fetch is judged once, and carries its rights and the list of denied pages to that thread. A grant overrules the updates that have been denied a lock. See [231](../231-one-set-of-rights.md).
It is all at the server, so libraries of 0.5.0 are safe.

**Test.** `ChangingRights.AGrantWhileAFetchWaitsLosesNoUpdate`. Without the fix, two increments come to 1. The [seeds with limited accounts](../232-limited-accounts-in-the-seeds.md) find it too.

**Cost.** An update that was denied something is run again if its account is granted anything meanwhile.

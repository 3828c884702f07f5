# A denied fetch counted as locked, and a grant then lost an update

**Found by** an independent test by a model.

**How it showed.** An update prefetched two neighbours that it might not read, and a grant came. Reading the first brought the page, and the second was then read with no lock.
A colleague's commit to it was overwritten.

**Cause.** `Reader::hold_fetched` noted the request's objects as locked, whatever the reply was.

**Fix.** It notes no lock for a forbidden page. The server does not rely on that: a grant overrules each update that has been denied a lock ([231](../231-one-set-of-rights.md)).
Merely going on denying that update would not have done, since a library of 0.5.0 can take the page from the cache that its other transactions fill.

**Tests.** `ChangingRights.AGrantAfterADeniedPrefetchLosesNoUpdate`, and `AnUpdateThatWasDeniedALockCannotCommitAfterAGrant`, which speaks the protocol by hand. Both fail without the fix. The [seeds with limited accounts](../232-limited-accounts-in-the-seeds.md) find it too.

**Cost.** As for [VG1](VG1-grant-during-a-fetch.md).

# E59: the status left out the longest waits, and its ids were rounded

**Found by** an independent test of leads, by a model.

**How it showed.** With 2,000 lock waits, none of the 20 longest was listed. `jq` printed another object's
id for one above 2^53.

**Cause.** The list was cut at 1,000 before it was sorted. Ids were JSON numbers.

**Fix.** Waiters are taken longest first, and every one is listed. Past 1,000 rows each names only one
holder, so that a crowd behind a crowd is not listed pair by pair. Objects' ids are strings, as in a dump.

**Tests.** `Status.E59*`, which failed without the fix. Both first scripts now hold.

**Cost.** A script that reads `object` or `first_object` gets a string. The changelog says so.

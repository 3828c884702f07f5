# E41: the limit on locks counted requests

**Found by** independent tests of the core, the library and long transactions, by models.

**How it showed.** `LimitExceeded` came at 870 runs of 4 million, and ended the transaction. Claims of one
object each stopped at 100,000.

**Cause.** Each request was charged five or more, and nothing was given back when runs merged. Each claim was
charged one more than its objects.

**Fix.** The lock table counts the runs that are held. Past the limit a fetch is refused and the update
carries on, a read that has happened locks its page, and a write is refused at the commit.

**Test.** `LockLimit.E41*` and `BoundedTables.E41ClaimsOfOneObjectEachReachTheLimit` try both sides of the
edge, and failed without the fix. The three scripts hold. So does `drop_file` of 900,000 objects of 2,100
bytes.

**Cost.** None.

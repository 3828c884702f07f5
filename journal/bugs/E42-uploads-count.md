# E42: uploads counted against a transaction's limit

**Found by** independent tests of the library and of the Python package, by models.

**How it showed.** Publishing 70 uploads of 4 MiB gave `LimitExceeded`.

**Cause.** The publishing transaction wrote each upload's last batch, of up to 2 MiB.

**Fix.** It carries up to 8 MiB of those beside its 128 MiB, and any more are sent as batches first. Always sending them
first would have cost every small `put` a second commit.

**Tests.** `WriteLimit.E42UploadsDoNotCountTowardsWhatATransactionWrites` failed before the fix. Both scripts were
rerun, and hold.

**Cost.** Past those 8 MiB, each upload takes one more commit, inside the user's function. The server accepts commits of
136 MiB.

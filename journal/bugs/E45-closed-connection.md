# E45: a closed connection kept its claims

**Found by** an independent test of the Python package, by a model.

**How it showed.** After `with strake.connect(url) as db`, its claim blocked others for good, and its open
transaction could still commit.

**Cause.** `close()` dropped one reference, and whatever the connection had made held others.

**Fix.** A connection knows what it made, and closes it all. An update that is running does not commit.
A connection that is merely collected still lives for as long as its transactions do.

**Tests.** `test_e45_*`, which failed on the release. The first script now holds.

**Cost.** A weak reference for each transaction that is begun by hand.

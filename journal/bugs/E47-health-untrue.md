# E47: health was untrue

**Found by** independent tests of storage and of what the code assumes of Linux, each by a model.

**How it showed.** With the disk of `pages` stalled, nothing committed for 39 s, and `/health` said ok. Forty idle
sockets blocked `/health`. It stayed 503 after damaged accounts were put right. A wide commit raised a false alarm of
an old disk.

**Cause.** Only the log's force was timed. The monitor served 16 connections, each for up to 5 s, and accepted no others.

**Fix.** `WatchedDisk` knows every call on the store's disk that has not returned, and one of 10 s is a problem that names its
folder. The monitor always accepts, and closes its oldest connection to make room. The last two faults
ended with the fixes of the accounts' report (E18) and of the archive, whose test is in `tests/operations/archive_test.cpp`.

**Test.** `Machine.health.*`. Those of `pages`, `state` and idle sockets failed without the fix. The three scripts that
first showed it now hold.

**Cost.** Each call on the disk takes a shared lock twice; that was not timed. A stalled disk that nothing is using is not noticed.

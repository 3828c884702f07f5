# CC8: an archive that hung stopped members

**Found by** an independent test of 02f84ef, by a model. It was never released.

**How it showed.** With the archive's mount hung, former primaries never opened their stores again. One that was cut off or frozen kept the archive's lock.

**Cause.** Closing a store waited for its archiver, and only the holder of a lock can let it go.

**Fix.** The archiver holds the store by a loan, and is left behind. A successor fences it off, and needs nothing from it: see [entry 76](../76-the-archive-across-a-failover.md).

**Tests.** `ArchiveReigns`, `tests/cluster/archive.py`, and `strake-sim --cluster --archive`.

**What is left.** None of it has been run on NFS.

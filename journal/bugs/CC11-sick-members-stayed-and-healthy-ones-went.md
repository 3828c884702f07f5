# CC11: sick members stayed, and healthy ones went

**Found by** an independent test of 02f84ef, by a model. It was never released.

**How it showed.** A primary that no client could reach went on leading. A slow standby slowed every commit, unreported. One with a lossy link was dropped and
admitted each second. A full link deposed healthy primaries.

**Cause.** Health was only whether messages came, and heartbeats queued behind the log.

**Fix.** The others try the primary's port for clients. A standby that is often late after both others is dropped, and one that is dropped again waits longer
([entry 57](../57-a-store-that-follows.md)). Heartbeats have a connection of their own ([entry 77](../77-full-links-and-copies.md)).

**Tests.** `P7.APrimaryWhoseLinksAreFullOfLogKeepsItsTermAndItsLease`, `tests/rules/cluster/hazards_test.cpp` and `tests/cluster/partitions.py`.

**What is left.** A queue in the network itself still delays heartbeats.

# An add to a large object got `Conflict` with nobody else connected

**Found by** an independent test of the bindings, by a model. It is in 0.3.0.

**How it showed.** A single attempt added to totals on four pages, and then to an object over 2 KB. Its commit threw `Conflict`, at every run of the tool.

**Cause.** Past four pages the client did not look at an object before adding to it, and took it for a small one. The server cannot add to a large one.
The same came of a size that the connection had remembered, and then changed by its own write.

**Fix.** That shortcut is gone: it was behind three bugs, with [MB1](MB1-an-add-was-lost-to-create-at.md) and [a wrong error](a-late-add-to-a-stray-id-was-a-misuse.md). A write forgets its object's size.

Looking at all such objects together, at the commit, would have kept the speed. But every read or scan before then would have had to settle them too.

**Tests.** `AddRules.OneToALargeObjectCommitsHoweverManyCameBefore` and `AddRules.OrIfItsOwnConnectionMadeItLarge`, which failed without the fix.

**Cost.** A connection's first add on each uncached page is a round trip. [Journal 63](../63-adds-that-cannot-miss.md) measured 18.5 s against 0.36 s for 20,000 objects, 30 ms away. Later adds cost nothing more.

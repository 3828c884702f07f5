# Promises that had gained caveats since 0.3.0

**Found by** a model's comparison of the two manuals. Each caveat was true of 0.3.0 too. All are out of the manual again.

| Caveat | Cause | Outcome |
|---|---|---|
| A session ended after 7 s of silence from the server | The client waited seven eighths of the lease | It waits the whole. Nothing rests on its giving up first: `held()` and the cache use the read lease |
| A distant client's first run had no grace | It fetched without locks, to spare nearby writers | That is gone |
| A writer may wait out two sets of readers | | That follows from 0.3.0's own words, by which readers pass it for 0.66 s |
| OT1: a cached read that is not yet disclosed has no grace | Writers do not wait for copies that are not retained | **Open** |
| OT2: a repeated request keeps its extra time through only three breaks | [AM2's fix](AM2-repeats-on-a-breaking-link.md) | **Open** |

**Tests.** `LostClaim.IsHeldAfterNearly8Seconds*`, and `FarReaders.HaveTheirGrace*`, which replaces a test that asserted the lost run.

**Cost.** A client finds a dead single server a second later. Nearby writers wait a round trip for a distant reader, 31 ms in the simulator, so T17 may be missed again. It was not measured.
A grace is just such a wait, so both cannot hold. The old test's demand is the expected failure `Known.OT4*`.

**Why OT1 is open.** Either each such read asks the server first, or each write calls back every cache of its page. The first ends reads from the cache, and the second is what retention exists to limit.

**Why OT2 is open.** `SlowLink.AM2*` demands `Unavailable` at the fourth break of a link that is carrying the request, and the promise forbids it.

**OT2's test passed for a while, and that was no fix.** The request of its watch had become smaller, so it crossed the link in 2.6 s, before the first break at 3 s: 8 runs of 8 passed.
The test's link is now four times slower, and the test calls itself broken unless all four breaks came first.

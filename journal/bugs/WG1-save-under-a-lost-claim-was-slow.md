# A large save under a lost claim was slow, and an old gap refused one

**Found by** an independent test of [VK1's fix](VK1-lost-claim-overwrote-an-undo-read-elsewhere.md), by a model, as WG1 and WG2. That fix caused both. Neither was released.

**How it showed.** A save of 999 untouched parts at 50 ms took 13 s, and never committed if it also read a busy object. A gap in the trail from long before the claim made a neighbour's edit refuse a save.

**Cause.** It asked for each object's history, four at a time, and a rerun began again. A history has no lower bound, so it ran into the gap.

**Fix.** It first reads the trail forwards from the claim, for all objects at once. That also shows that a gap which a history meets is an older one. What it learns is kept even if the transaction fails.

**Tests.** `LostClaim.OfManyObjectsIsCheckedInAFewRoundTrips` and `LostClaim.NeitherAnEarlierGapNorALongTrailHidesWhoseObjectChanged`. Both fail without the forward reading.

**Cost.** On a long trail, up to twice the round trips of the histories alone.

**Later (WH1).** The server came to limit the runs of objects in that request, and not its pages. A save of over 200,000 scattered objects then ended its session. Leaving out the forward reading past that many made it take 101 s. Now it asks about 200,000 objects at a time, and has no special case.
`LostClaim.SeveralThatTogetherPassAWatchsLimitAreCheckedInAFewRoundTrips` took 12,632 round trips before, and allows 100.

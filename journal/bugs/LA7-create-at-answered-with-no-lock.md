# `create_at` called a used id free, and a roll-back hid that

**Found by** an independent test of the manual's caveats, by a model. It is in 0.3.0.

**How it showed.** One client reserved an id, and another created it. The first one's `create_at` succeeded. It rolled that back, and committed other writes that rested on the answer.

**Cause.** The connection that reserved an id creates it with no read. The id was checked against others' adoptions only if the commit wrote it.

**Fix.** The answer now counts as a read. A notice that the id was adopted fails the update at once, so it cannot go on to see the object. If the commit does not write the id, it first reads it, under a lock.

Other calls were gone through. All but `add` answer from locked reads, which a roll-back keeps. `add` is documented not to read: its return says nothing of the object.

**Tests.** `S7.AReservedIdThatWasFoundFreeStaysLockedAfterARollBack` and `S7.AReservedIdThatWasFoundFreeIsNotThenFoundInUse`, which failed without the fix.

**Cost.** One round trip for a commit that has rolled such a call back.

**Beside it.** A model's reading suspected that an adoption on the page of check-outs, by a writer that speaks the protocol itself, would crash the server when that session changed a check-out. It did:
such a commit lists the page but has no redo. `S7.AnAdoptionOnThePageOfCheckOutsLeavesACheckOutAlone` crashed without its fix.

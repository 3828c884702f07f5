# W3: `held()` was true for two connections, or true again after false

**Found by** an earlier independent test, by a model. The flicker was shown by a model's independent test of what other
tests had only suspected.

**How it showed.** After a reset that only the server saw, B claimed the object while A's `held()` stayed true for 7 s.
On a link that slowed, it turned false and then true.

**Cause.** `held()` trusted the session for 7 s from its last answered request, although the server freed claims as soon
as it saw the connection close.

**Fix.** `held()` is true unasked only while the read lease runs, and otherwise asks. The server keeps an ended
session's claims until that lease ends, and grants none for that long after a start. A claim for which no answer comes
is given up, so false is final. Where a round trip exceeds the lease, true means that the claim was held at some moment
of the call.

**Tests.** `LostClaim.W3IsNotHeldOnceAnotherHasClaimedOrWritten` and `W3StaysLostOnceItHasBeenCalledSo` failed before
the fix. Two more cover an idle hour and a slow link. `leads/held_flickers.py` and the one-sided reset were rerun on a
real server, and hold.

**Cost.** `held()` can wait: a round trip when idle, and up to 7 s in a break. Writers and claims wait up to 0.525 s
after a holder's session ends.

**Why the simulator missed it.** Nothing recorded who held a claim when. Histories now have `holding` events, and the
checker looks for two holders. That alone found nothing in 800 seeds with the fix taken out, since claims seldom met.
With the plans that strain claims, it reports 78 cases.

# NG2: a worker's old draft replaced a colleague's undo

**Found by** an independent test of the fixes of claims, by a model.

**How it showed.** Ana's claim was lost, and its thread read the part. Ben changed it, a worker of Ana's drafted from that, and Ben changed it back. Under a new claim the draft was saved.

**Cause.** A read counted as a merge if it had the present bytes and was later than the claim. Ana's had them only because Ben went back to them.

**Fix.** It must be later than the last state in which the connection was sent other bytes. One value now says both whether the object has changed and since when.

**Tests.** `Machine.workers_draft_of_what_was_undone.*`, which failed before, and `ClaimAgain.NG2*`.

**Cost.** None. Once the claim's own thread has read the undo, any thread may still save, as the guide says.

# R10: another transaction's `Conflict` reran an update that had lost unseen

**Found by** an independent test of the clients, by a model, as a lead.

**How it showed.** In C++, a commit by hand inside an update's function threw `Conflict`, which vanished, and the
function ran again.

**Cause.** B6's fix asked whether the attempt had lost, not whether the function had met that.

**Fix.** An exception leads to a rerun only if a call has thrown the attempt's own failure, as in E9.

**Test.** `OwnOutcome.R10...` fails without the fix.

**Cost.** None.

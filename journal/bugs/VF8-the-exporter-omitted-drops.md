# VF8, VC9: the exporter omitted drops, and `strake commits` took a position past the end

**Found by** two independent tests by a model.

**How it showed.** The example's export had nothing of a dropped file or a changed index, and died at every start after a restore had undone its position.
`strake commits --after` printed nothing and exited with 0 for a commit that was yet to come.

**Cause.** The example stored only objects, and caught neither of the trail's errors. The command's loop tested for the end before it had asked anything.

**Fix.** The exporter stores every field and each gap. After `HistoryDiscarded` it searches its own rows for the last position that is accepted, and marks the later ones. The command always asks.

**Test.** `Python.test_trail_recipes`. **Cost.** None.

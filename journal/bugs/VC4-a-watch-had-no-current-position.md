# VC4, VO7: a watch's news had no position, or an old one

**Found by** two independent tests by a model.

**How it showed.** At its first start the manual's recipe has no position, and so begins a plain watch. Its empty news had none, which erased the saved one, and the next start missed commits.
A quiet watch's position stayed where it began, until the trail no longer had it.

**Cause.** Only watches that began at a position kept one, and it was brought up to date only as a session ended.

**Fix.** Every watch keeps its position, and takes it from the heartbeats that its connection sends anyway. It needs the new library.

**Tests.** `WatchesFromPositions.AllNewsOfAPlainWatchHasAPosition` and `.AQuietWatchsPositionKeepsUpWithOtherCommits`. **Cost.** None: it sends no more messages.

# A short pause of the pages' disk deposed the primary

**Found by** an independent test of the cluster, by a model.

**How it showed.** A pause of 8 s cost claims. With one standby down, the handover also stopped commits.

**Cause.** NA10's fix acted after 4 s, though a store rides out 10, and even if the successor needed this member as its standby.

**Fix.** It waits 12 s, and hands over for that alone only with three in sync.

**Test.** `DeadDisk.ThatHoldsUpNoCommitIsLeftOnlyWithThreeInSync`. No test holds the 12 s.

**Cost.** A disk that takes no writes is found 8 s later.

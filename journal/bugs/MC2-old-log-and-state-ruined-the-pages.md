# MC2: one start on an old `log` and `state` ruined the current pages

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** `log` and `state` had been moved to a disk that was mounted over the originals. After a crash it was not mounted,
and the server served the hidden files. Its cleaner overwrote images that the true checkpoint named, so half of the objects were
lost once the disk was back.

**Cause.** That of [LA4](LA4-old-pages-passed-for-current.md): the mark of `pages` moves only with the log's end at a start or a stop.

**Fix.** LA4's. Its first form drew a number only at checkpoints, and so missed a short run. Every start now draws one too.

**Test.** `StoreOldPart.MC2*` and `LA4ThePagesShowThatTheOtherTwoAreOld`.

**What remains.** A snapshot of both `log` and `state` from after the last start and checkpoint still fits `pages`. It is then
the same as a snapshot of all three (KA1), since a commit writes nothing to `pages`.

# A copy waited for ever on a source whose disk hung

**Found by** an independent test of the cluster, by a model.

**How it showed.** The copy stood still, and so did commits, though the primary was sound.

**Cause.** The source's heartbeats counted as progress.

**Fix.** They do not count while it reports its disk frozen or dead, and such a source is chosen last.

**Test.** `HungDisk.OfACopysSourceMovesTheCopyToThePrimary`, which fails without the fix.

**Cost.** A copy starts again if its source sends no piece for 3 s after it has reported that.

# VC6, VF7, VJ4: `adopt --new-history` and `cluster force` moved positions

**Found by** three independent tests by a model.

**How it showed.** The commits since the last checkpoint were listed under the new history's id, and their old positions got `HistoryDiscarded`.

**Cause.** The trail began the new history at the replay point, and the replay then filed the old history's commits under it.

**Fix.** Until a new history has drawn its ids, all of the log is of the old one. That start replays under the old id, saves the end of the history, and only then draws the ids.

**Test.** `StoredTrail.AnAdoptionMovesNoPositionWhereverItsFirstStartIsCut`.

**Cost.** None. [WE4](WE4-adopting-on-a-full-disk-moved-positions.md) is the same on a full disk.

# BD1: one large save stopped every commit for 2 s

**Found by** an independent test of the fix of AR4, by a model. That fix caused it.

**How it showed.** Editors patched 600 MB of meshes on a roomy disk of 200 MB/s, and one commit created 120 MB. No commit
ended for about 2 s, and small edits got `Unavailable`. Nothing was lost.

**Cause.** To keep the page file within its bound, the limit on unfolded redo fell so that this redo added at most a fifth of
the live pages. The save alone added more, and was the last to be folded, so the limit fell ahead of the whole backlog.

**Fix.** The limit no longer depends on what redo adds. The page file still holds room for all of it. The script's longest pause is 0.01 s.

**Test.** `StoreRoomyDisk.BD1*`.

**Cost.** Under about 12 GB of live bytes the page file can pass 1.5 times those. AH1 has the figures.

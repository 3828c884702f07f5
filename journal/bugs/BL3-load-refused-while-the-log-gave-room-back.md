# BL3: a load was refused just before the log gave room back

**Found by** an independent test of the fixes of BD1 to BD3, by a model.

**How it showed.** One client loaded a disk of 400 MB in commits of 2 MB. In 2 rounds of 30 it got `StorageFull`, and five more commits
then fitted, with nothing freed by anyone. Nothing was lost.

**Cause,** from a trace of each refusal. A segment of the log had been folded, and was spare or being removed. `Space::check_pages`
counted it nowhere, and so took the commit for hopeless.

**Fix.** The survey counts spare segments, and whole ones that only await folding and a checkpoint. A commit that these would let in waits.

**Test.** `StoreFullDisk.BL3*` failed without the fix, in 32 of its 48 loads.

**Cost.** If the log is on another disk, or reuses the segment, the refusal comes a fold and a checkpoint later.

**Not counted.** On a simulated disk, a refusal can still pass by itself once partly empty slabs are compacted, or once the log gives up
what it keeps for up to four seconds after a large commit. Counting either could make a commit wait for room that never comes.

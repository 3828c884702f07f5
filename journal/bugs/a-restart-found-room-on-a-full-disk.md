# A test took one refusal on a full disk for final

**Found by** CI. The mistake was the test's, and is in 0.3.0.

**How it showed.** `FullDisk.RefusesCommitsServesReadsAndRecovers` said that a full disk took a commit, after a kill and a restart. It repeated in 1 of 310 runs.

**Cause.** The page file's room is counted in bytes while redo is unfolded, and in slabs of 4 MiB afterwards. So the same files first refused after 18 to 22 saves of 1 MiB.
A kill undoes folds that no checkpoint has, and by this reading one more save then fits. In the run that repeated, the disk had no byte free and no file changed its size.

**Fix.** Before and after the restart, the test saves until it is refused. It asserts what the manual promises: that the saves leave the reserve of 32 MiB.
It now also checks the second refusal's exit code, and that a refused save has no effect.

**Test.** It passed 300 runs of 300, eight at a time on three cores.

**Cost.** None.

**Wrong guess.** That the server had freed space between the filling of the disk and the kill. It can give up a slab then, but no save fitted in those runs.

# An update that had been overruled missed a grant

**Found by** an independent test by a model, of the fix for [VG1](VG1-grant-during-a-fetch.md). No release had it.

**How it showed.** A colleague overruled an update, and its account was then granted a file. Reading that gave `Denied`, with no rerun, though the manual says that such an update has the new right.

**Cause.** An overruled update reads on as a view, and a view keeps its rights.

**Fix.** Such a view goes on taking its session's rights. It can neither commit a write nor compare, so no answer depends on their staying the same.

**Test.** `ChangingRights.AnUpdateThatAColleagueHasOverruledStillTakesAGrant`. **Cost.** None.

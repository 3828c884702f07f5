# VK4, VA3: a primary lost its archive, and nobody marked it

**Found by** independent tests of the cluster, by a model.

**How it showed.** The primary's mount hung or went, and the cluster went on. A restore from the archive lacked confirmed commits, and exited with 0, though both standbys could write there (VK4).
With a hung archive, a switchover paused commits for 1.65 s (VA3).

**Cause.** A standby marked only an archive in which it could not see the primary's lock, and a stuck primary stopped asking it to look. A takeover waited 0.8 s for the archive, and then 0.8 s for the standbys' check.

**Fix.** Before the first commit that goes without the archive, the primary asks the standbys to raise the mark too. It repeats that four times a second for as long as it cannot write the mark itself, so a member that
gets the archive back later marks it then. Standbys do not write while the primary can, since two writers could lower each other's mark. A takeover's waits share one deadline.

**Tests.** `Cluster.lost_way_to_the_archive.a_standby_*`, which fail on 0.5.0. No test asserts the length of the pause. The finder's script measures it.

**Cost.** Two more kinds of post between members, which 0.5.0 ignores. A takeover waits 0.6 s for the archive, in place of 0.8 s, before it reports that as behind.

**Left.** If no running member can write to the archive, nothing can mark it.

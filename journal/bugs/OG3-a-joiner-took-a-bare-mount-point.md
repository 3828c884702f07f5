# OG3: a joiner took a bare mount point for the archive

**Found by** an independent test of [MF8's fix](MF8-bare-mount-point-after-a-restore.md), by a model.

**How it showed.** A restore with no archive became a cluster. Its first member reported the empty folder, but the next primary archived there in good health.

**Cause.** Only the first member had `archive-before`.

**Fix.** The invitation carries it.

**Test.** `Cluster.bare_mount_point_of_a_joiner`.

**Seen on the way.** The test first polled `cluster status`, which once showed no problem while threads were stalled and the archive was still stuck.
By a reading, that command leaves out the own problems of a member that answers late, and does not say so. That is not fixed. The test now asks the primary.

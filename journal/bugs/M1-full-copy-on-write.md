# M1: a full btrfs, or a full XFS after a reflinking copy, stopped the server

**Found by** an earlier independent test, by a model.

**How it showed.** The server exited with 18, and again at each restart. After the first fix that still happened on a
btrfs with a snapshot, in 2 runs of 57, with "cannot force": `state/journal`, or at a start a segment of the log.

**Cause.** The store reserves space before it writes, and took overwriting to be free. A block that is shared with a
snapshot or a copy is written somewhere else. On btrfs a force takes room too, even with nothing to write.

**Fix.** New files on btrfs are not copied on write. On both file systems the store holds 64 MiB of ballast, and makes
it anew once a snapshot shares it. A call that finds no room is given 2 MiB of it and repeated, and commits are
refused until the ballast is whole again.

**What went wrong.** The first fix repeated only writes. In both later failures all the ballast was still there. Forces
of files and folders, and truncation, now go through the same function.

A failed force may have lost a write, and a second one would hide that. So it is repeated only if `syncfs` reports no
lost write anywhere on the file system, which Linux does from 5.8 on. Such a report ends all repeating.

**Tests.** `Machine.copy_on_write`. `btrfs_after_a_snapshot` takes the first case's steps, which passed 403 runs of
403. `force_that_lacks_room` deals the fault each time, and failed with the earlier program.
`force_that_lost_a_write_is_not_repeated` holds the other side.

**Cost.** 64 MiB on those file systems. While the ballast is in use, erases are refused too. A reflinking copy of new
files fails on btrfs. The ballast is finite: a commit of over 60 MiB that is under way, or a snapshot taken when there
is no room to make the ballast anew, can still stop the server, with nothing lost.

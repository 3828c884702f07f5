# VK5: an archive that was left out of reach stayed unmarked

**Found by** a model's review of the manual's limits.

**How it showed.** `strake archive set` was given while the old archive was unmounted or hung. It warned, and exited with 0. Once that archive was back, a restore from it on another machine lacked all later commits, and exited with 0.

**Cause.** The server tried to mark the old archive once, for 0.3 s, and then forgot its path.

**Fix.** The command lists that archive in `DIR/archives-to-mark` before it changes anything, and takes it off only if the archive got the record of the change. Otherwise it exits with 23.
A server tries to mark each listed archive four times a second, across restarts, and reports a problem until that works or a backup is taken. Each member of a cluster also tries any archive that is left while it runs.

**Tests.** `Machine.left_archive.once_it_is_mounted_again_however_late` and `Cluster.lost_way_to_the_archive.a_standby_marks_one_that_the_cluster_has_left`, which fail on 0.5.0.
`Machine.left_archive.while_it_was_not_mounted` asserted the exit code 0, and now asserts 23.

**Cost.** A thread, and a file that earlier releases ignore. A script that leaves a dead archive must accept 23.

**Left.** An archive that no server of the database ever reaches again cannot be told.

# AR5: `state` runs out of room on a disk that another program keeps full

**Found by** an independent test of storage on full disks, by a model. It is open, and no fix has been tried.

**How it showed.** A database of 200 MB was at rest on one disk, which another program kept full. After 91,600 to 140,000
commits that each erased one object, every erase and `drop_file` got `StorageFull`, also after a restart, in 3 of 4 runs. All
was folded, and the log had 96 MiB unused. Nothing was lost, and removing the other program's file ended it.

**Cause,** as the tester inferred it from the sizes and the code. The journal's room runs out (`Space::check_state`). It can
grow only from free space, which the other program takes first. The log then lends nothing, since `lend_log_to(state)` needs
`state_unreserved()`, and the pages keep `margin_`.

**Test.** `Known.AR2_full_disk_stays_full.ar5_one_disk_kept_full_after_a_rest`. It depends on a race, and its first run did not show the bug.

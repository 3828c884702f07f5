# AR1: with the log on its own disk, an upgraded full disk stays full

**Found by** an independent test of storage on full disks, by a model. It is open, and no fix has been tried.

**How it showed.** Release 0.1 filled the disk of `pages` and `state`, and another program took the last bytes. After the
upgrade every file was dropped, but a create of 1 KB got `StorageFull`, also after a restart. It did so in 2 of 7 runs with a
roomy disk for the log, and in 4 of 4 with that full too.

**Cause,** as the tester read it from the code. All slabs are dead, but only a checkpoint frees them (`Checkpoints::write`).
The journal cannot grow by a block, and the only lender is the log (`Maintenance::lend_log_to`), which is on another disk.
Nothing shrinks `pages/images` first.

**Test.** `Known.AR2_full_disk_stays_full.ar1_upgraded_with_the_log_apart`. It imitates what release 0.1 leaves.

# AR1: with the log on its own disk, an upgraded full disk stays full

**Found by** an independent test of storage on full disks, by a model.

**How it showed.** Release 0.1 filled the disk of `pages` and `state`, and another program took the last bytes. After the
upgrade every file was dropped, but a create of 1 KB got `StorageFull`, also after a restart. It did so in 2 of 7 runs with a
roomy disk for the log, and in 4 of 4 with that full too.

**Cause.** All slabs are dead, but only a checkpoint frees them (`Checkpoints::write`).
The journal cannot grow by a block, and the only lender is the log (`Maintenance::lend_log_to`), which is on another disk.
Nothing shrinks `pages/images` first.

**Fix.** The journal lodges on the log's disk (see AR5), in its free space or in what its last segment gives up. What the log
lends goes first to two files that each hold a whole checkpoint, since those can take turns for good.

**Test.** Seeds of `StoreRoom` failed without the fix. `StoreFullDisk.AR1*` plays the first case.
If the journal may not lodge, it fails at a drop.

**What was rejected.** Cutting dead slabs off the page file first. The last checkpoint still names them, so a crash would lose it.

**Cost.** AR5's.

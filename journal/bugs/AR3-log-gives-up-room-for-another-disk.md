# AR3: the log gives up its room for pages that are on another disk

**Found by** an independent test of storage on full disks, by a model. It is open, and no fix has been tried.

**How it showed.** `log`, `pages` and `state` had a disk each. After an import of 200 MB another program filled the first two.
After 21,960 commits that each erased two scattered objects of 1 KB, every erase and `drop_file` got `StorageFull`, also after
a restart, in 3 of 3 runs. The log's disk had 48 to 56 MiB free, which the log had given up.

**Cause,** as the tester read it from the code. `Maintenance::remove_spare` deletes retired segments and `lend_log_to`
empties the last, though the pages are on another disk. `Space::log_may_grow` then refuses to take the room back: it holds
`backlog.growth() + margin_` of the log's disk for the pages.

**Test.** `Known.AR2_full_disk_stays_full.ar3_pages_and_log_full_apart`.

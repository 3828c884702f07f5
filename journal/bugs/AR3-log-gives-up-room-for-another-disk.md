# AR3: the log gives up its room for pages that are on another disk

**Found by** an independent test of storage on full disks, by a model.

**How it showed.** `log`, `pages` and `state` had a disk each. After an import of 200 MB another program filled the first two.
After 21,960 commits that each erased two scattered objects of 1 KB, every erase and `drop_file` got `StorageFull`, also after
a restart, in 3 of 3 runs. The log's disk had 48 to 56 MiB free, which the log had given up.

**Cause.** `Maintenance::remove_spare` deletes retired segments and `lend_log_to`
empties the last, though the pages are on another disk. `Space::log_may_grow` then refuses to take the room back: it holds
`backlog.growth() + margin_` of the log's disk for the pages.

**Fix.** AR4's, so that the pages need nothing from the log. And the log leaves the pages only as much as their disk has.

**Test.** `StoreFullDisk.AR3*` failed without the fix.

**Cost.** AR4's.

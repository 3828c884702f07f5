# AR4: small erases end all erasing on a disk that another program keeps full

**Found by** an independent test of storage on full disks, by a model. It is open, and no fix has been tried.

**How it showed.** All was on one disk. After an import of 200 MB another program kept taking whatever came free. After about
19,000 commits that each erased one scattered object of 200 bytes, every erase and `drop_file` got `StorageFull`, also after a
restart. Nothing was lost, and removing the other program's file ended it.

**Cause,** as the tester read it from the code. Each tiny commit takes a 4 KB block of the room for erasing, which is sized
at 9/8 of the data, and frees 200 bytes. The oldest redo grows pages, so the log is not freed. Room passes from log to pages
through the file system (`remove_spare`, `lend_log_to`), where the other program takes it, and `make_room` then spends all six
reserve slabs. Nothing is kept back for an erase that would free more than it logs.

**Test.** `Known.AR2_full_disk_stays_full.ar4_one_disk_kept_full_after_an_import`.

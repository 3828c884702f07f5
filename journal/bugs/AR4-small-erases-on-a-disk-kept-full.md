# AR4: small erases end all erasing on a disk that another program keeps full

**Found by** an independent test of storage on full disks, by a model.

**How it showed.** All was on one disk. After an import of 200 MB another program kept taking whatever came free. After about
19,000 commits that each erased one scattered object of 200 bytes, every erase and `drop_file` got `StorageFull`, also after a
restart. Nothing was lost, and removing the other program's file ended it.

**Cause.** Each tiny commit takes a 4 KB block of the room for erasing, which is sized
at 9/8 of the data, and frees 200 bytes. The oldest redo grows pages, so the log is not freed. Room passes from log to pages
through the file system (`remove_spare`, `lend_log_to`), where the other program takes it, and `make_room` then spends all six
reserve slabs. Nothing is kept back for an erase that would free more than it logs.

Beneath all that, commits were admitted against the disk's free space, which another program can take. So redo could be
acknowledged that the pages had no room for, and no log after it could be reused. AR2 and AR3 have the same root.

**Fix.** One rule, which `store/space.hpp` states: all that is admitted can be folded and checkpointed, and its log reused,
inside the store's own files.

- The page file grows before a commit is admitted, and shrinks no further than the rule allows.
- The log always reaches past its first segment. A small database's could stop halfway through its only one.
- Neither folding nor compaction can take the last free slab for good.
- Where the rule does not hold yet, or a view keeps what is erased, the last of the log, of the journal and of the allowance
  for unfolded redo is for commits that empty pages.

**Tests.** `StoreFullDisk.AR4*` failed without the fix. `Store/StoreRoom.ErasingMakesProgress` draws the disks' layout, who fills
them, an upgrade, a view, restarts, power cuts and the size of erases. Of its 24 seeds, 9 failed before. Of 9,000, one still fails: in
seed 7021 an upgraded `state` and log stay full on disks of their own, and the drop of an empty file is refused (AR6).

Six older tests needed redo that cannot fold, which commits can no longer leave. `StoreFullDisk.Y1*`, `AA4*`, `O7ACleaner*` and `M5*`
now cut the page file as an earlier release leaves it, and `StoreFaults.AD1*` holds a view. Their demands are the same.

**What failed.** The first form let folding spend the reserve while a view was open, and compaction overflow the last slab.
Either left a file that was half dead and could not be compacted. It also grew and shrank the file in turn for ever, since the
log's wait depended on the very slab.

**Cost.** An empty database takes 40 MiB of page file and a third segment from its start. To keep the file within its bound,
unfolded redo could at first add only a fifth of the live pages. That caused BD1 and BD2 and was taken back, so under about 12 GB the
file can pass its bound (AH1). Commits wait for the file to grow (BD3).
Scattered erases on a full disk still make compaction write far more than they free.

# O7: in two cases, erasing did not end a full disk

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** On a full disk, `drop_file` of 2.4 million empty objects got `StorageFull` at every try. A database
that was upgraded on a full disk still refused commits after all of it was dropped. Both times, the idle server kept
about half a CPU busy.

**Cause.**

1. The log's room for erasing was half the folded pages. Erasing an empty object logs as much as it takes, and over
   half of these objects were not folded, and on a full disk could not be.
2. Format 1 keeps no room in the journal. Only a checkpoint frees log and slabs, and none could be written.
3. Four cleaners built the same pages every 10 ms, and failed to write them.

**Fix.**

1. The room is 9/8 of the pages, folded or not, within the same bounds.
2. If the journal has no room, and a checkpoint would free more than it takes, the log gives up an unused segment.
3. A cleaner that is out of room tries again about eight times a second.

**Test.** `StoreFullDisk.O7*` failed without the fix.

AC7 found the second case only partly fixed.

**Cost.** A database of under 144 MiB keeps up to 40 MiB more log, and up to 72 MiB more while it is rewritten fast.
Commits resume about 0.1 s later once there is room. The second fix needs an unused segment on the journal's disk,
and no other program taking the space first. Otherwise, space must be freed by hand.

# E22: a disk that nearly filled refused commits for good

**Found by** independent tests of storage and of the system, by models.

**How it showed.** After edits, erases, a view or another program had filled the disk, every commit got
`StorageFull`, whatever was erased, and after a restart too. Erases and drops were refused as well. With `state`
full, the log grew without bound.

**Cause.** Only a checkpoint frees slabs or log, and it had to grow the journal first. The margin of free space
bound commits, but not the cleaner or other programs. Erasing had no log of its own.

**Fix.** What recovery from a full disk needs is allocated in files, before a commit that adds bytes is accepted.

- The journal and a spare each have room for a whole checkpoint, and take turns.
- Folding leaves six slabs free. Pages that have not grown may be folded into three of them, out of turn, since
  what they give up may be what older redo waits for. Compaction may take all six, and then takes any slab that has
  lost an image.
- The log keeps room for erasing, in proportion to the live pages.
- A spare segment whose rename finds no room is removed, which frees a name.

**Tests.** `Store/StoreSmallDisk.E22*` for each of the three disks and for one that all share, and
`StoreFullDisk.E22*`. Both of the latter, and four of the eight others, failed before the fix. All six scripts that
showed the bug now hold. The simulator fills each folder by itself too.

**Why the simulator missed it.** It always gave the space back before it demanded progress. The new tests give none.

**Cost.** A database keeps up to 144 MiB of log, 24 MiB of page file and a second journal. A 600 MB disk now holds
416 MB of pages. While space is short, one cleaner works instead of four.

**What no server can do.** Erasing frees nothing in `state`. If that has a disk of its own which stays full, erases
end after about 30,000 commits, with `StorageFull` and nothing lost. Some such end is forced. P5 keeps a verdict for
every commit for good, an erase's too, and a day of commit numbers. Clients choose which ids commit, so n commits can
leave any of 2^n sets of verdicts, and no fixed room holds them all. More room, or room borrowed from the other
disks, would only move the number. Nor does the refusal take away a remedy: erases have room kept for them because
they empty a full disk, and no erase can empty this one. Commits resume by themselves once it has room.

**What remains.** Objects of no bytes can fill a small disk with more than one `drop_file` has log for.

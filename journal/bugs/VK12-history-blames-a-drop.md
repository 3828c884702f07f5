# VK12: `history` blames a drop for ids that were gone, or never existed (open)

**Found by** the trail's own design, and shown again by an independent test by a model.

**How it shows.** The history of an object that was erased last year names whoever dropped its file today.

**Cause.** The log has one *clear* for each emptied page, and leaves out the erases that follow it, so that a drop fits on a full disk. The trail is derived from the log.

**Why it is open.** These were weighed on paper, and none was built.

| Way | What stands in it |
|---|---|
| Log the first and last erase of each run, which format 6 allows | A standby or a reader of 0.5.0 takes the erases that follow a clear for all that it erased |
| Read the page as the entry is made | Making an entry must not wait for the disk, and a replay no longer has the page |
| Judge by the object's earlier entries | The trail does not tell an erase from a write, and may begin after both |
| Put the runs in the commit's note | This would work, but the log, the archive and the trail's files then need a new format |

**Test.** `tests/known/VK12_history_blames_a_drop.py`, which is expected to fail.

# W11: a log that had lost its end passed for whole

**Found by** an earlier independent test, by a model.

**How it showed.** After a clean stop the log's last blocks were zeroed, or its file was put back from an earlier
copy. The server started without up to 20 of 21 commits.

**Cause.** Only a checkpoint recorded how far the log went.

**Fix.** The root records the log's end at a start, at a stop, and in each second in which it grew. It is rewritten in
place, so this needs no room. A checkpoint that is being written delays the record until it ends.

That left the last second before a crash. So the mark of `state` is now renamed to the log's end, and forced, after
each group and before its commits are acknowledged. A group that the mark covers was whole, and its loss refuses the
start. One that it does not cover was never acknowledged, so a power cut still needs no operator. The two forces cannot
run side by side: a cut could then leave the mark ahead of a torn group. If the rename finds no room, the root is
rewritten instead. A name was chosen over a block, which is a little quicker, because it closes D2 as well.

**What cannot be noticed.** The log and `state` going back together, which is a disk rolled back (W7).

**Tests.** `Machine.last_commit.log_that_lost_its_end` failed without the mark. Two tests took a group that had been
acknowledged for one in flight, or stalled all of `state` under commits. They assert what they did, with the disk taken
before the rename, and with the rename let through. `StoreLogEnd.W11ALogShorterThanAtTheStopIsRefused` and `W11ALogShorterThanASecondAgoIsRefused` failed
without the record. Both first cases were rerun on the real programs, and exit with 12.

**Why the simulator missed it.** It never damages forced log.

**Cost.** Each group waits for a second force, and a stalled disk of `state` holds commits up at once. On ext4 in a
busy virtual machine, a forced write took 0.17 ms at the median and a forced rename 0.25 ms. At 1,000 edits a second,
three pairs of runs of 6 s had medians of 2.5, 3.1 and 11.0 ms before, and 3.4, 8.0 and 12.6 ms after; other work
on the machine varied widely. At peak, an edit's median went from about 1.45 to 2.2 ms, with the other fixes of that span ([the figures](../29-what-the-fixes-cost.md)).

# W11: a log that had lost its end passed for whole

**Found by** an earlier independent test, by a model.

**How it showed.** After a clean stop the log's last blocks were zeroed, or its file was put back from an earlier
copy. The server started without up to 20 of 21 commits.

**Cause.** Only a checkpoint recorded how far the log went.

**Fix.** The root records the log's end at a start, at a stop, and in each second in which it grew. It is rewritten in
place, so this needs no room. A checkpoint that is being written delays the record until it ends.

**Tests.** `StoreLogEnd.W11ALogShorterThanAtTheStopIsRefused` and `W11ALogShorterThanASecondAgoIsRefused` failed
without the record. Both first cases were rerun on the real programs, and exit with 12.

**Why the simulator missed it.** It never damages forced log.

**Cost.** Two forced writes to `state` each second, while there are commits. They were not timed.

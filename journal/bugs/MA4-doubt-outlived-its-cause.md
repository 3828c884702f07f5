# A doubt outlived a volume that was only late

**Found by** an independent test of the cluster, by a model.

**How it showed.** After a power cut, two members started once without their `log` volumes. With the volumes back, only `force` could bring service back.

**Cause.** Only following a primary ended a doubt, and two doubts allow no primary.

**Fix.** A doubt about a store that does not open is marked as such in `member`. The next start opens the store as strictly as a single server, and success ends the doubt. The mark is removed, durably, before a copy is written or a log's end is given up. A log with no file at all no longer counts as a lost end.

**Test.** `LateVolume.LeavesNoDoubtOnceItIsThere`, which fails without the fix, and `LostStore.StaysInDoubtThoughItsCopyOpens`.

**Cost.** None.

**Two rotted logs** needed `force` too, and so did two that could not be read for a moment (NA4, found by an independent test of the core and the cluster, by a model). A member gave up its log's end before it
tried to mend it. It now tries that first, for as long as some member may yet come with a log, and reads once more before it gives up.

It had seemed that mending cannot show where a log ended. But a commit that fewer than three held is covered by the mark in `state`. So a log that is mended up to
its mark is as good as any that opens. `RottedLog.MA4*` and `NA4*` show it. A survivor with a damaged log now stays closed while it is alone.

A first form skipped the mending if any member was trusted, though that one's etcd might have no quorum (NE7, found by a model's test of it; `RottedLog.NE7*`).

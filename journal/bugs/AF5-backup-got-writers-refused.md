# AF5: a backup on a tight disk got writers refused

**Found by** reading, by a model, and then shown on the real programs.

**How it showed.** With 480 MiB of data on a disk of 1,000 MiB, 117 of 480 rewrites got `StorageFull` during a stalled
backup, and none without it.

**Cause.** A backup's snapshot could keep 4 GiB on a disk that was nearly full, as any view may.

**Fix.** A commit that would be refused, and would fit in what backups keep, waits instead, and the oldest backup's
snapshot expires. The backup carries on from a newer state.

**What was rejected.** Expiring it as soon as the disk is nearly full, which would fail backups that have room.
**Limit.** On a simulated disk of 3 MiB, within a tenth of the most data that can be rewritten at all, a few commits
were still refused after the snapshot had gone: the page file held the free room, and the log or the journal lacked it.

**Tests.** `StoreSnapshots.AF5*`. The first failed before, and the second shows that a hopeless commit costs no
snapshot. The first script failed before the fix, and holds.

**Cost.** That commit waits for compaction. A backup on such a disk copies changed pages again, and may give up. Views
of the very same commit expired with it, until AJ6.

# A doubt outlived a volume that was only late

**Found by** an independent test of the cluster, by a model.

**How it showed.** After a power cut, two members started once without their `log` volumes. With the volumes back, only `force` could bring service back.

**Cause.** Only following a primary ended a doubt, and two doubts allow no primary.

**Fix.** A doubt about a store that does not open is marked as such in `member`. The next start opens the store as strictly as a single server, and success ends the doubt. The mark is removed, durably, before a copy is written or a log's end is given up. A log with no file at all no longer counts as a lost end.

**Test.** `LateVolume.LeavesNoDoubtOnceItIsThere`, which fails without the fix, and `LostStore.StaysInDoubtThoughItsCopyOpens`.

**Cost.** None.

**Left.** Two members whose logs have both rotted still need `force` after a power cut. Mending them from the third cannot show where each log had ended, so their doubts must stand.

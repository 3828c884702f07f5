# Others' keys gave LimitExceeded

**Found by** an independent test, by a model: 400 connections each bound seven keys of 1,000 bytes at one end of an index.

**How it showed.** 87 of 936 updates threw "a page would outgrow its limit", which `update` does not rerun.

**Cause.** Each update judges a leaf by the size that it last saw, so enough of them at once take it past 4 MiB. The server took that for the fault of whichever came next.
No mark in the client can prevent it, since nothing limits how many are in flight.

**Fix.** When the page that has no room belongs to a tree, the commit fails with `Conflict`.

**Test.** `FullLeaf.ThoseWhomOthersLeaveNoRoomMayRunAgain`.

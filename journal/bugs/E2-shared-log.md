# E2: a copy overwrote the log that it shared with the original

**Found by** independent tests of the operator's tools and of storage, by models.

**How it showed.** `DIR/log` was a link. A `cp -a` of `DIR`, served beside the original or in turn, overwrote its
commits.

**Cause.** Only `DIR` was locked, and nothing said whose a part was.

**Fix.** `log`, `pages` and `state` are each locked, and each holds a mark that names its database folder (see W7). A
linked or mounted part with another's mark refuses both a start and `adopt`.

**What cannot be noticed.** Of two folders of format 1 that share a part, the first to be started takes it.

**Tests.** `StoreCopy.E2ThatSharesAPartIsRefusedAdoptedOrNot` and `Folders.E2*` failed without the check of the marks.
Both scripts that showed the bug hold.

**Why the simulator missed it.** It had one folder. `SimDisk::copy` now makes a second, with or without linked parts.

**Cost.** A folder that moves to another disk and leaves a linked part behind needs that part's mark removed by hand.

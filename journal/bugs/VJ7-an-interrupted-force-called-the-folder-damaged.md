# An interrupted `force` called the folder damaged

**Found by** an independent test by a model.

**How it showed.** `force` was cut short, and the member then started at boot. The next `force` refused the sound folder, in 4 of 20 cuts.

**Cause.** The store had its new history, and the list of members the old one. So the start left a lasting doubt, which `force` took for lost commits.

**Fix.** A store that has a new history already has passed that check, so the doubt is not counted again. The log is still verified, and compared with the anchors, the other members and the archive.
Not doubting such a store would have been weaker, since an old disk of another history looks the same to a start.

**Test.** `Cluster.killed_force.and_the_member_is_then_started`, which fails without the fix.

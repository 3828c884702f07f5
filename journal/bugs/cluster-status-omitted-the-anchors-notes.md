# `cluster status` omitted the notes about anchors

**Found by** the anchors' author, a model.

**How it showed.** A member that could not write its anchor, or kept it on the data's disk, said so only in `strake status`. A standby does not answer that.

**Fix.** Each member's overview has its notes, and the command lists them under the member's name.

**Test.** `Cluster.anchors.the_clusters_status_has_each_members_note`, which fails without the fix.

**Not built: pruning.** An anchor matters most when its folder is missing or has long been still, so neither sign shows that it can go. A start already replaces those of its own address.
The manual's limits give their size.

# `force --anyway` made a second server beside a serving cluster

**Found by** a model's reading, and then reproduced.

**How it showed.** On a folder whose `member` was damaged, it began a new history though the other two served.

**Cause.** Only that file named the other members, so nobody was asked.

**Fix.** `clustered`, which was empty, has the cluster's id and members too, and `force` asks those.

**Test.** `Cluster.old_folders.a_folder_with_a_damaged_member_file*`, which fails without the fix.

**Cost.** One small write when the members change. If both files are damaged, the operator's word still decides.

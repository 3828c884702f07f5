# A member that lost one file passed for a single server

**Found by** an independent test, by a model, which removed each file of a standby's folder in turn.

**How it showed.** Without `member`, the folder was served as a single server beside the live cluster, at an old commit.
`strake user revoke` on it exited with 0, though the cluster was never asked.

**Cause.** That file's presence was the only sign that a folder belongs to a cluster.

**Fix.** The empty file `clustered` is made after it and removed before it. Either makes the folder a member's.
The log's last term was the other choice, but it is known only after recovery, and commands ask before that.

**Test.** `Cluster.old_folders.a_folder_that_lost_its_member_file_is_no_single_server` failed without the fix.

**Cost.** One empty file. A folder that loses both still passes for a single server's.

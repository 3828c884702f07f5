# CC15: a cluster's clients read from a folder that came before it

**Found by** reading.

**How it showed.** A cluster was dissolved and made again. A snapshot from between the two was served at a member's address, and clients read its old data. So they did from a folder of an earlier history.

**Cause.** The URL named a history, and a server said only whether it had ever been dissolved. Neither orders two folders.

**Fix.** Each command that makes a folder the database's home gives it a later *generation*, which the URL and `Members` carry. [Entry 62](../62-which-folder-and-whose-word.md) has the options.

**Tests.** `Cluster.old_folders.clients_pass_over_a_folder_from_between_two_clusters` and `…_an_earlier_history_but_follow_a_restore`, which both failed before.

# VD8: a dissolved member's folder had a dangling link

**Found by** an independent test by a model.

**How it showed.** The manual's `cp -aL` of the folder exited with 1.

**Cause.** A member that stopped removed etcd's folder, but not the link `DIR/etcd` to it.

**Fix.** It removes both. A member that is killed still leaves them, until its next start.

**Test.** `Cluster.commands.a_dissolved_folder_can_be_copied_with_its_links_followed` fails without it. **Cost.** None.

# A forced member waited ten minutes after a reboot

**Found by** an independent test of the cluster, by a model.

**How it showed.** The machine rebooted between `force` and the start, and `vouch` was refused for ten minutes. `cluster init` had the same fault.

**Cause.** [KA4's fix](KA4-old-folder-of-a-moved-first-member-served.md) took any missing grant for one that another machine still had.

**Fix.** The folder notes where the grant is: its own fingerprint and path, the host's name, and the addresses of its network cards, or the kernel's boot id if it has none. If all of those still hold, the grant is gone.

**Test.** `Cluster.lost_grant.*`, which was an expected failure. `Cluster.vouching.a_folder_that_was_moved*` had only hidden the grant, which is this very case, so it now also moves the folder.

**Cost.** A clone of a machine with the same name and card addresses now passes for it. A container that is made anew, or whose host has rebooted, still waits.

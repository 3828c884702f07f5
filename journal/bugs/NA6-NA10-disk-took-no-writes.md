# A disk that took no writes counted as sound

**Found by** an independent test of the cluster, by a model.

**How it showed.** An idle standby's `log` hung, and `can_lose_one` stayed true (NA6). A primary whose `pages` hung led on after its commits had stopped (NA10).

**Cause.** A member probed only by reading its pages. A hung write counted only in the log, or with the backlog at its limit.

**Fix.** Each second a member writes and forces a file without a name in each of its three folders. Twelve missed turns are a frozen disk, and five errors in a row a failed one.

**Test.** `Cluster.matrix.a_disk_for_*`.

**Cost.** Three small forces a second. A primary hands over if its pages pause for 12 s.

# WF2, WF3: `archive skip` ended too soon

**Found by** an independent test of [entry 270](../270-a-single-server-requires-its-archive.md), by a model. It was never released.

**How it showed.** In a cluster that required its archive, a skip was gone within 2 s, and saves were still refused (WF2). On a single server, a restart ended it with the whole backlog still to go (WF3).

**Cause.** Noting where the archive is also ended the skip. Members do that twice a second, and a start does it after its first write.

**Fix.** Ending a skip is a step of its own. The archiver takes it once it has the whole log, and a standby once it sees the primary at work in the archive.

**Tests.** `Cluster.lost_way_to_the_archive.a_skip_holds*` and `Machine.required_archive.a_restart_does_not_end_a_skip*`, which fail without the fix.

**Cost.** None.

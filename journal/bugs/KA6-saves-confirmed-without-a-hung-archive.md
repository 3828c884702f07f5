# KA6, VK3, VK39: saves were confirmed without a hung archive

**Found by** independent tests by a model, and a model's review of the manual's limits.

**How it showed.** The archive's disk hung, and a single server confirmed commits after 0.8 s. A restore on another machine lacked them, and exited with 0 (KA6).
With `archive-required`, a cluster still confirmed those that were under way, and so did a restarted server's `outcome` (VK3). A single server then answered neither `archive set` nor a revocation (VK39).

**Cause.** The setting was off by default. It worked by holding the log's thread, which only a running single server did, and which everything else had to wait for.

**Fix.** [Entry 270](../270-a-single-server-requires-its-archive.md). The core withholds the acknowledgement and the verdict, on any server, and the log goes on after 5 s.

**Tests.** `RequiredArchive.*`, `Machine.required_archive.*` and `Cluster.lost_way_to_the_archive.a_cluster_that_requires*`. The new ones with real processes fail on 0.5.0.
Tests of going on without the archive now set `archive-required = false`, and are otherwise unchanged.

**Cost.** By default, a single server's archive can stop its saves.

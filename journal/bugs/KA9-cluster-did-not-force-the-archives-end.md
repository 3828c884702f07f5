# KA9, KA14: a cluster did not force the archive's end

**Found by** independent tests by a model. Both had been listed as limits, until a model's review showed that they were a choice.

**How it showed.** A restore of a cluster's archive had a commit that `outcome` had called aborted, with only a warning (KA9). After a power cut and damage to the archive's tail, one lacked confirmed commits and exited with 0 (KA14).

**Cause and fix.** See [entry 271](../271-a-cluster-forces-the-archives-end.md). An archive that 0.5.0 last wrote still has both faults, until a new primary has taken it over.

**Tests.** `ArchiveReigns.AfterAPowerCutARestoreHasExactly*` and `ArchiveReigns.DamageToTheTail*`, which fail without the fix. The seeds now allow no restore to have an aborted commit.
`ArchiveRounds.InACluster*` asserted the single force, and now asserts two.

**Cost.** One more force of the archive in each commit of a cluster.

# MA8, NA11: damage that failed a view or kept a member out

**Found by** independent tests of the core and the cluster, by models.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A long view got `Corrupt`, and the status asked for a restore for good (MA8) | Rot in log that only the view needed was reported like lost data | On a member it gives `SnapshotExpired`, so the view runs again. No standby keeps such versions, so none is asked | `Cluster.rotten_log.of_old_versions*` |
| A failed write of a mended page stopped the server | The job let `DiskError` out | The page stays listed, and is asked for again | `RottedPages.ThatCannotBeRewritten*` |
| A standby copied the store for ever while the primary could not read its log (NA11) | The primary took no trouble from that | At the third place that fails, it says that its log is damaged, and hands over | `Copies.NA11*` |

**Cost.** None. NA11's first form counted only reads that had failed for 3 s. Under load the log is reused sooner, so it never counted.

# KA16: an upgraded archive with no backup was healthy

**Found by** an independent test of the manual's own caveats, by a model.

**How it showed.** A database of 0.2.0 had an archive and had never been backed up. After the upgrade health was good, and nothing could be restored.

**Cause.** 0.2 recorded the newest backup's commit or, with none, the archive's first, and 0.1 recorded nothing. Both were read as a backup.

**Fix.** If one of those releases began the archive, and the recorded commit is its first, the server reports "has no backup" unless a backup at that
commit began a second file. That is worked out from the files at each start, so it also covers a folder that 0.3.0 has upgraded, and nothing new is stored.

**Cost.** A database from 0.1 asks for one backup, which its upgrade steps call for anyway.

**Tests.** `ReleasedAccounts.KA16*` and `OldArchive.CatchesUpAndCarriesOnAcrossTheUpgrade`.

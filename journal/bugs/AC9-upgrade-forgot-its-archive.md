# AC9: an upgrade took an unmounted archive for a new one

**Found by** an independent test of backups and upgrades, by a model.

**How it showed.** After a first start on a full disk or without the archive, or a `rekey` before it, the server archived
into the empty mount point with health ok.

**Cause.** Only the format of the keys said that the database was from 0.1, and they could be rewritten with no
`archive-state` having been saved.

**Fix.** An empty file, `upgraded`, is made before the keys are rewritten. The archiver itself infers its state from that
or from the keys, so it needs no room on the disk. Such a `rekey` now warns too.

**Tests.** `UnmountedOldArchive.AC9*`. The first script holds, in all three cases.

**Cost.** An upgraded database that gets its first archive later also waits for a backup before it writes there.

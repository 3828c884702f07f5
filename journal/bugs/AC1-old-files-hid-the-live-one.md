# AC1: after an upgrade, old archive files hid the live one

**Found by** an independent test of backups and upgrades, by a model.

**How it showed.** An upgraded server began a new folder with `31.log`. Once the old `1.log` and `91.log` had been added,
health and `verify` were ok at commit 147, and a restore of the newest backup stopped at 97.

**Cause.** The new file was named after the start of the log, which lay before the old newest file. The survey ignored
files named after the live one, and a restore never went back to an earlier name.

**Fix.** That of AC2: new names follow all old ones. The survey also reports a file that is named after the live one, and a
restore passes a gap or damage if any later file covers it.

**Tests.** `ArchiveFiles.AC1*`, `OverlappingFiles.AC1*` and `UnmountedOldArchive.AC1*`. The first script holds.

**Cost.** As in AC2.

# NC3: release 0.3.0 opened an upgraded folder

**Found by** an independent test of the operator's tools, by a model. It came of fixes since 0.3.0.

**How it showed.** 0.3.0 served a folder that this version had written, and listed the marks of ended check-outs as standing ones.
It also restored an archive that was flagged as behind, with exit 0.

**Cause.** Several fixes stored new things, and none raised the format's number.

**Fix.** Databases, backups and archive files are of format 5. The root is rewritten in place at the first start, as in earlier upgrades, and the archive begins a new file.

**Tests.** `Migration.NC3*` upgrades 0.3.0's fixture on a full disk, `Migration/EachStep` cuts the power at each step, and `CarriesTheBackupAcrossTheUpgrade` restores across it.
They check the number, as they cannot run 0.3.0. That release itself refused the folder, a new backup and the archive with exit 12, after a killed server of its own had been upgraded.

**Cost.** The only way back is a backup that 0.3.0 took.

**Left.** A member of 0.3.0 does not exit at a later format, but records a doubt. If all three are started so, this version then needs `force`.
Ignoring that doubt is unsafe, since 0.3.0 writes it over any real one. Making `member` unreadable to 0.3.0 is worse: it would advise emptying the folder.

# AF6: a killed restore blocked the next try

**Found by** reading, by a model, and then shown on the real programs.

**How it showed.** Of 60 restores that were killed at different moments, 49 left a folder that the next one refused as
not empty.

**Cause.** Only the running command knew which files it had made.

**Fix.** A backup, restore or load locks its file `unfinished`, and lists each name there before making it. The next
command removes those files if the lock is free and the folder holds no other. It never does so beside `keys.json` or a
manifest. A database that has been served has marks with new names, so it is safe even if it loses its keys.

**Tests.** `StalledRestore.AF6*` and `Backup.AF6*`. The first failed before, and the others show what must stay. The
first script failed before the fix, and holds.

**What that left.** The list was not forced, so after a power cut the folder had files that it did not name. Each name is now
forced before its file is made, and each removal before the list goes. `Machine.restore_power_cut*` shuts an
ext4 down for the cut, and failed before. No test cuts the power during the removals.

**Cost.** A small write and a force for each file, and for each group of a restore's log. On a file system without locks the folder
is still refused, since nothing says that the first command has ended.

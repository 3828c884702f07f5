# OL1: an unfinished restore was called a database without its keys

**Found by** one failure of `Machine.restore_power_cut.*` on a busy machine.

**How it showed.** A restore was killed between its last two files. `verify` advised putting `keys.json` back, where running the restore again was right.

**Cause.** The file `address` was taken to show a finished database.

**Fix.** Not while the folder is marked as unfinished.

**Test.** `Machine.restore_power_cut.killed_at_each_force` fails without the fix.

**Cost.** None.

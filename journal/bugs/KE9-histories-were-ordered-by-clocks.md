# KE9, KA22: the order of histories rested on clocks

**Found by** a model's reading of [entry 62](../62-which-folder-and-whose-word.md), which admitted both.

**How it showed.** A restore on a machine whose clock was behind locked a cluster's clients out (KE9). A folder that had been restored with its clock
far ahead passed for a later one (KA22).

**Cause.** A restore's generation was the time of day, and nothing else.

**Fix.** A backup carries its server's generation, and each server notes its own in the archive. A restore goes past the backup's, and past that of
every history of the database in the archive. The clock now decides only between histories that have no record of each other.

**What cannot be fixed (KA22).** Restore one backup twice, with no archive, and found a cluster on one of the two. Whether the other was made before
or after the cluster shows in no byte of its folder but the time. A plain count was worked through instead: it locks clients out after any restore
from before `cluster init`, and lets a discarded folder that has seen more commands pass for later, with every clock right.

**Claims (KE9, open).** After a restore, a lost claim takes every object over 2 KB for changed. The client knows such an object by its stub,
whose revision two histories can both reach with different bytes. Comparing digests of the contents was built, and undone since it lost data
([NG1](NG1-a-restore-hid-an-undo.md)).

Reading every chunk in `claim()` could take 4 GiB an object. A random revision in the stub was worked through too: programs of
0.3.0 count up, and any collision would turn a false alarm into a silent overwrite.

**Test.** `LaterHistory.KE9*`.

# CC1: an old folder and a lagging member served old data

**Found by** an independent test of 02f84ef, by a model. It was never released.

**How it showed.** C was off while A and B committed, and both crashed. A came back on an old folder. A and C served, and shut B out.

**Cause.** Each member's etcd lay on its disk, so the register went back with it, and had C in sync again.

**Fix.** etcd's data is never used twice, and a new etcd needs all three members or an operator: F15 and F18 of [entry 33](../33-old-disks-and-the-register.md).

**Tests.** `F15.AnOldDiskAndAMemberThatWasOffDoNotServe`, and `tests/cluster/old_folders.py`. The model loses a record without either rule.

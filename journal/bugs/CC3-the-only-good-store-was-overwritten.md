# CC3: the only good store was overwritten

**Found by** an independent test of 02f84ef, by a model. It was never released.

**How it showed.** All crashed. A's database was old, B's did not open, and C was late. A served, and C took a copy of it.

**Cause.** Two members were enough to go on, and a standby gave up its store whenever a primary said so.

**Fix.** F15 waits for the third, and by F17 a member gives up its store only if it lacks a durable record. See [entry 33](../33-old-disks-and-the-register.md).

**Tests.** `F15.AnOldDiskAndOneThatDoesNotOpenWaitForTheThird`, and `P7.AMemberThatHasTheDurableLogKeepsItsStore`.

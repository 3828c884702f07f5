# BR3: beside a slow bad sector, a save that did not fit held up every commit

**Found by** an independent test of storage on full disks, by a model.

**How it showed.** One sector of the page file took 7 s to fail, and was known to be bad. A save of 90 MiB, with 80 MiB free, waited 10 to 13 s for its
`StorageFull`, and other clients' small saves waited 9 to 12 s behind it. Nothing was lost.

**Cause.** `Maintenance::mend` and `compact_set_aside` retried the sector inside a step. While room is short only one thread may be in a step, and a commit
is refused only on a survey that was made alone. So it waited for up to three slow reads. The scrub could do the same.

**Fix.** All three read before a step begins. What could be read is kept, and the next step stores it.

**Test.** `StoreSlowBadSector.BR3*` fails without the fix. Its first form did not: the disk was full beforehand, so no new survey was needed.
The expected failure on real processes passed before it was removed.

**Cost.** Up to one slab's images stay in memory until the next step.

# PL1: warming the cache at a stuck sector held up a refusal

**Found by** CI. `Machine.refusal_beside_a_slow_sector` timed out where it should have got `StorageFull`. With stalled threads, 3 of 16 runs did.

**Cause.** A stack of one such run had `Cleaner::warm` in the stuck read, inside a step of maintenance. A commit is refused only on a survey
that was made alone, so none was. BR3's fix took three other readers out of the step, and missed this one.

**Fix.** Warming comes before the step.

**Test.** That test, unchanged. It meets the race only now and then.

**Since then** the fault has a place, and folding and compaction delay no refusal either: see [116](../116-two-sets-of-cpus.md). Nobody else has tried to break this fix.

**Cost.** None was measured.

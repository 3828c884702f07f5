# BR3: beside a slow bad sector, a save that does not fit holds up every commit

**Found by** an independent test of storage on full disks, by a model. **Open.**

**How it shows.** One sector of the page file takes 7 s to fail, and is known to be bad. A save of 90 MiB, with 80 MiB free, waits 10 to 13 s for its
`StorageFull`, and other clients' small saves wait 9 to 12 s behind it. Nothing is lost.

**Cause.** `Maintenance::mend` and `compact_set_aside` retry the sector inside a step. While room is short only one thread may be in a step, and a commit
is refused only on a survey that was made alone. So it waits for up to three slow reads.

**Why it is open.** No fix was tried. Both jobs write pages, and the second holds the turn for compaction. Outside the count of steps, they could make
another thread conclude wrongly that no room can be made. A fix would try the sector outside a step, and enter one only once it reads.

**Test.** `tests/known/BR3_slow_sector_holds_up_a_refusal.py`.

# AR5: `state` runs out of room on a disk that another program keeps full

**Found by** an independent test of storage on full disks, by a model.

**How it showed.** A database of 200 MB was at rest on one disk, which another program kept full. After 91,600 to 140,000
commits that each erased one object, every erase and `drop_file` got `StorageFull`, also after a restart, in 3 of 4 runs. All
was folded, and the log had 96 MiB unused. Nothing was lost, and removing the other program's file ended it.

**Cause.** The journal's room runs out (`Space::check_state`). It can
grow only from free space, which the other program takes first. The log then lends nothing, since `lend_log_to(state)` needs
`state_unreserved()`, and the pages keep `margin_`.

**Fix.** When erasing is about to run out of journal, that lodges in the log's folder (`store/state/lodging.hpp`). There it takes
free space, or else segments, which a rename hands over with no moment in which another program could take them. Receipts then
move into further segments. If the log has none to spare, the pages give up their reserve. The last of the room is for drops.

**Test.** `StoreFullDisk.AR5*` failed without the fix. Its other program takes all room before the store's next call, so
there is no race. It cuts the power around each kind of operation on a lodger. On a real disk that a program kept full,
330,000 erases then got no refusal.

**What was rejected.** Freeing room and taking it back at once, which only wins a race more often. Forgetting commit numbers
early, which breaks a promise.

**Cost.** Format 3 allows three more names in `log`. Lodged receipts keep their segments for a day.

**What no server can do.** As E22 shows, each commit leaves a verdict for good, so some end is forced on a disk that never has a
byte free. It now comes once the log is down to three files, and `drop_file` goes on beyond it.

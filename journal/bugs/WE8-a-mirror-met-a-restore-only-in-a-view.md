# WE8: a mirror kept what only its views had read of a restore that was given up

**Found by** an independent test by a model, as the rest of [WE2](WE2-a-mirror-kept-a-restore-that-was-given-up.md).

**How it showed.** A mirror read an object in a restored database, and made no call to `commits` there. The operator went back with `adopt --current`, and the mirror's position was accepted.

**Cause.** Nothing in the original folder recorded that another history had been served.

**Fix.** `adopt --current` counts such a return in the root, if the anchors, the folder's marks or `--replaces` show another history. Positions up to that commit are then handed out with the count in their step.
One without it gets a `TrailGap`, whose `next` has it. A folder that is only moved stops nobody.

**Tests.** `Python.test_trail_recipes`: `test_so_do_followers_that_met_such_a_restore_only_in_a_view` fails without it, and `test_a_folder_that_is_only_moved_stops_no_mirror` is its control.

**Cost.** Format 7. Every mirror reads everything once after such a return.

**No fix is possible** if nothing that the original's machine can see knows of the restore: one on another machine, with no archive, after which the original is simply started. Give `adopt --current --replaces` then.

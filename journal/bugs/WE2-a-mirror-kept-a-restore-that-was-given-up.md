# WE2: a mirror kept what it had read of a restore that was given up

**Found by** an independent test by a model, of the fix for VC3.

**How it showed.** A mirror that was behind listed entries of the old history, and read their objects in the restored one. The operator went back to the original folder with `adopt --current`. The position was of the present history again, and the mirror was never told.

**Cause.** A position said where its holder was in the trail, but not which history had served it.

**Fix.** A `next` that lies in an earlier history has 10^12 added to its step. A server whose present history is that one answers it with `TrailGap`. The positions of entries are as before.

**Test.** `Python.test_trail_recipes`: `test_a_mirror_drops_what_it_read_of_a_restore_that_was_given_up`.

**Cost.** Such a `next` no longer equals the last entry's position. One case is left: a mirror whose very last view, before it stops, is its only contact with the restored history. Only a mark that `adopt --current` left in the log could tell it, and format 6 has none. [WE8](WE8-a-mirror-met-a-restore-only-in-a-view.md) added one.

# OH2: `strake user` erased a mark that had found no room

**Found by** an independent test of [OD2's fix](OD2-no-room-for-the-first-mark.md), by a model.

**How it showed.** With a little room freed, the command wrote a mark with no commit. A restore then exited with 0 without confirmed ones.

**Cause.** The command marked only its revision.

**Fix.** It marks its last commit too.

**Test.** `Machine.command_beside_an_unwritten_mark.of_a_stopped_server` fails without the fix.

**Cost.** None.

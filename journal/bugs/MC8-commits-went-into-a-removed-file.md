# MC8: commits were confirmed into a file that had been removed

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** `log` was moved to another disk under a running server. That confirmed commits until its open segment was full, and the
database then refused to open, since its log ended before its mark.

**Cause.** A forced write to a file with no name succeeds.

**Fix.** Each forced write of the store is followed by a look at the file's count of names, and fails if that has fallen to zero.

**Test.** `Machine.last_commit.none_is_confirmed_from_a_log_that_was_moved_away`.

**Cost.** One `statx` for each force of the log. It was not timed here.

## Between the copy and the removal

A commit after `mv` had copied the segment, and before it removed it, was confirmed and then lost. A server cannot know who has read its files.
But its memory has all unfolded redo.

**Fix.** A single server looks for its last segment each second, and stops if that has gone. However it then stops, it folds all redo and writes a checkpoint
that needs no log. `adopt` adds the empty segments that the copy lacks, if the mark shows that nothing was confirmed past the checkpoint.

**Tests.** `Machine.move_of_the_log.*`, which fail without the fix.

**Wrong guess.** At first a signal killed a server that had begun to stop by itself. `scripts/shake` showed that.

**Cost.** One open a second. An archive that was behind [could get a gap](OE1-moved-log-left-a-needless-gap.md).

**Left.** The commit's only copy has been deleted, so it is still lost if the server is killed first, has no room to fold, or takes over its 60 s to stop.
The next start then refuses the log.

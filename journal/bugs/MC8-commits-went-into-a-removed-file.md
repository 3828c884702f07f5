# MC8: commits were confirmed into a file that had been removed

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** `log` was moved to another disk under a running server. That confirmed commits until its open segment was full, and the
database then refused to open, since its log ended before its mark.

**Cause.** A forced write to a file with no name succeeds.

**Fix.** Each forced write of the store is followed by a look at the file's count of names, and fails if that has fallen to zero.

**Test.** `Machine.last_commit.none_is_confirmed_from_a_log_that_was_moved_away`.

**Cost.** One `statx` for each force of the log. It was not timed here.

**What it cannot see.** A commit between `mv`'s copy of the segment and its removal. A server cannot know who has read its files,
so the manual now says to stop it first. The next start still refuses that log.

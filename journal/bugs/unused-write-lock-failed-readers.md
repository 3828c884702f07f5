# Upkeep failed an update over a header that it had not changed

**Found by** `Trees.MatchAMapWithTheLongestKeys`, once under AddressSanitizer, and then in 2 of 14 runs
with twelve copies on four cores.

**How it showed.** With no other user at work, an update got "a range of keys near ... changed after
this transaction read it".

**Cause.** A commit certifies all of its write locks, but recalls only the pages that it changes. So a
client could read a retained copy of a page that was only locked, and if it disclosed that while the commit
was being forced, the server took the lock for a change. Upkeep takes such locks: it locks a header,
finds that the leaf has moved on, and commits its other chores. A user's `read_for_update` did the same.
All three failures that were traced were of a header under a certified lock. The release has the same check.

**Wrong guesses.** Notices of whole pages, and keys read unlocked from a tracked leaf. Neither was in a trace.

**Fix.** A disclosed read is checked only against committers that change its page.

**Test.** `UnusedWriteLock.FailsNoReaderOfARetainedCopyWhileItsCommitIsForced` failed without the fix.

**Left.** Upkeep can still fail an update if it really moves a key whose read from a tracked leaf is yet to
be disclosed. A later script showed that: an update looked a key up, another client bound twelve keys of 1 KB into that leaf,
and the split cost the update its commit.

The same test also got "the commit was not answered" twice in 64 runs, on builds that lacked 568acac, whose bug ended sessions in just that way.
With both fixes it passed 120 runs of 120 under load.

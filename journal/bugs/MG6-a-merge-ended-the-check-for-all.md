# MG6: one thread's merge excused another's old draft

**Found by** an independent test of this release's fixes, by a model. It is in 0.3.0.

**How it showed.** A keeper thread renewed an editor's lost claim and redrew the part. At the first loss the editor's draft was refused, but at the second it replaced
Ben's edit. And once a panel's thread had merged, a task could save the editor's old draft.

**Cause.** A merge *ended* the check, and every bug of this family since [CA1](CA1-wider-claim-ended-the-check.md) was about when it may.

**Fix.** No read or save ends a check any more. A save over another's change passes only if the thread that saves, or the one that took the lost claim, has read that
change and the loss has been told. Each new loss must be told anew. Gone are the ending at a commit, the ending at an heir's release, and the flag for another thread's merge.

**Tests.** `ClaimAgain.MG6*` and `AMergeOutlasts*`, which failed before. Three tests asserted a silent overwrite, and now assert its refusal: the last of those, its twin in
`test_signals.py`, and MD7's, whose calls are the very ones of the second case above. `ClaimAgain.KB4*` bring back the tests of two `claim()` calls at once, and of a loss as one ends.

**Wrong guess.** That only a read *after* the telling need count. Three tests of Python's read first, as a program may.

**Not taken.** Noting every read of a claimed object, lost or not, would show which threads hold drafts. Each read would then take the mutex while any claim is held.

**Cost.** If the first claim's thread never merges, each other thread must read once before it saves, or the program must release the lost claim. Reads take the mutex
until then. The library still cannot tell whether a thread that has read has also merged.

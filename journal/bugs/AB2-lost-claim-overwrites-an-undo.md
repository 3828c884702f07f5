# AB2: a save under a lost claim overwrote another's undo

**Found by** an independent test of this release's fixes, by a model.

**How it showed.** Ana's claim was lost. Ben wrote a mistake, Ana read it into her draft, and Ben wrote the old bytes
back. Ana's save put the mistake back, and nobody got an error.

**Cause.** W2's fix compared only the bytes at the claim with those at the save, so a change and its reversal cancelled.

**Fix.** The client notes the digest and version of each claimed object in every page that the server sends. A save
throws `ClaimLost` if any had other bytes and is newer than the claim's read or the connection's last commit to the
object. So an old view counts for nothing. The notes are judged only at the save, once own commits in doubt are settled.
A change and its reversal that the connection was never sent still cancel: no draft that it read can hold them.

**Tests.** Two `LostClaim.AB2...` tests failed before the fix, and a third guards against a false `ClaimLost`. The script
was rerun, and holds.

**Cost.** About 60 bytes more for each claimed object, and a hash of it when its page is fetched. An undone edit may stop
a save whose program fetched only a neighbour.

**Why the simulator missed it.** No worker ever wrote the same bytes twice. In half the plans that strain claims, workers
now undo edits and think before they read their drafts. Without the fix, 4 of seeds 0-5999 then fail, 53 and 97 among them.

**Not taken.** Marking the object at a read that finds other bytes would slow every read, and cannot tell an own commit
in doubt from another's.

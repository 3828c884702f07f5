# Q6: more work that held up the core, or a client (partly open)

**Found by** reading, by a model, as leads beside [E28](E28-core-stalls.md).

## An index as a queue

**How it showed.** One update that took the first key 20,000 times took 4.5 s, and 80,000 times, 70 s.

**Cause.** Leaves that an update empties stay until it commits, and each new scan passed through them all.

**Fix.** An update remembers the ranges that it has locked and found empty, and its scans skip them. Adding a key cuts a
range, and a rollback forgets them all. The same updates take 0.3 s and 1.7 s.

**Tests.** `IndexAsQueue.Q6*` counts leaves, and failed without the fix. `Import.Q6*` checks scans against a model.

**Cost.** The first scan after a rollback passes through the empty leaves again.

## A file that many clients cache

**How it showed.** Dropping 8,000 pages that 1,000 clients cached held everyone for 0.31 s, and the time grew with both.

**Cause.** Publishing a commit noted each change for each holder, all in the turn that made it visible.

**Fix.** That turn stays whole, since no message may speak of a state whose changes are not all noted. Instead, once its
callbacks are settled, a commit outdates in slices whatever copies exceed one turn's work. It says only that they are
good through the visible state, which is true even if it then aborts. The longest wait is now 0.035 s.

**Tests.** `BoundedWork.Q6Dropping*` counts the steps of the longest turn, and failed without the fix.
`BoundedWork.Q6ACopy*` fetches again in between. 3,000 seeds pass, and 1,500 more with a turn of one step.

**Cost.** Those holders ask again a little sooner, and may be sent whole pages instead of changes.

## A commit of very many pages

**Cause.** Queueing to certify, looking at the callbacks and freeing the locks each passed over every page in one turn.

**Fix.** Each is done in slices. An ended transaction's locks cease to count at once, and are freed later. At 600,000
pages the longest wait fell from 0.36 s to between 0.1 and 0.2 s, on a busy machine.

**Tests.** `BoundedWork.Q6AWideCommit*`, which failed without the slices, and `BoundedTables.Q6Locks*`.

**Cost.** Its pages cannot be retained until their locks have been freed.

**Open.** Listing the locks, admission to the log, marking the locks as certified, freeing the S locks and publishing are
each still one pass. 1.5 million pages held others for 0.9 s, which `Q6_wide_commit_holds_core` shows. Slicing those
was not tried: admission, marking and publishing must each seem to happen at once, or a reader could see half a commit.

Measured again before the release, on a busy machine, such a commit made four pauses of 0.2 s or more: 0.8, 0.3, 0.4 and
0.2 s. So slicing any one pass would not meet the test's 0.25 s, and it was left. Nobody gets a wrong answer from a pause.

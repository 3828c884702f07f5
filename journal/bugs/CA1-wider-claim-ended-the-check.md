# CA1: a wider claim ended a lost claim's check

**Found by** an independent test of the release, by a model.

**How it showed.** Ana's claim was lost unnoticed, and Bo edited the part. Ana claimed it again as part of a wider selection, and saved over Bo's
edit with no error.

**Cause.** Any new claim ended the check, on the guess that a program which claims again is about to merge. That made the return of `claim()`
the moment at which protection ended, and [AY1](AY1-interrupted-claim-ended-a-lost-claims-check.md), [BF1](BF1-interrupt-late-in-a-large-claim.md),
[BJ1](BJ1-interrupt-drops-a-new-claim.md) and [BN1](BN1-two-claims-at-once.md) each tried to find that moment more exactly. BJ1's fix also
revived an old check whenever an exception dropped the new claim, even long after the merge.

**Fix.** One rule, in `ClaimedObjects`: a commit is checked against every lost claim on what it writes, as the claims stood when it began.

- A later claim lifts the check only if the program has been told of the loss, by `ClaimLost` or by `held()`, and only while it has that claim.
  A save under it makes that final. So does releasing it, if it was taken after the telling.
- `release()` ends a check. Destroying a claim leaves its check to later claims of the object, since `claim = db.claim(wider)` is the usual way to widen one.

Taking a claim now changes nothing that an interrupt would have to undo. Gone are the lists of successors, the take-over and the hand-back, the look for
signals before the last step, and the hook in Python's deallocator. [CA8](CA8-release-after-a-commit-began.md) has the half about commits.

**Tests.** `ClaimAgain` has 14, of which 6 were seen to fail before. The others guard what held. They succeed the tests of BF1 and BN1, which drove the deleted steps.
`test_signals.py` has three more. The script that found it, on the real programs, lost Bo's edit before and keeps it now.

**Why the simulator missed it.** A worker never claimed an object twice, on purpose. Now 40% of its long edits try to widen their claim, half of them by assignment.
Each save is recorded with its draft, and the checker finds from the commit order whose edit it replaced. Without the fix, 28 of seeds 0-1499 fail.

**Not taken.**

- Ending the check for good as soon as a program that has been told claims again. It is simpler, and brings AY1 back for an interrupt in the `ClaimLost` handler.
- Ending it whenever the lost `Claim` is destroyed. The assignment above would still overwrite.
- Refusing the new claim with `ClaimLost`. The program could not then protect its merge.

**Cost.** A program that claims again unaware, and happens to read afresh, gets one `ClaimLost` that it did not need. One that throws its new claim away
before it saves, which BJ1 had allowed for, gets `ClaimLost` until it keeps it. Telling is per connection, so a `ClaimLost` on one thread counts for all.

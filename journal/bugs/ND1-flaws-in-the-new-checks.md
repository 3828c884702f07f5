# ND1-ND9: flaws in the new checks of claims and check-outs

**Found by** an independent test of [MG6's](MG6-a-merge-ended-the-check-for-all.md), [MG1's](MG1-no-mark-passed-for-a-check-in.md) and [KC9's](KC9-one-id-gave-away-the-next.md) fixes, by a model.
Those caused ND1, ND2, ND6, ND8 and ND9. None of the five was released.

| | How it showed, and why | Fix |
|---|---|---|
| ND1 | After a second loss, a draft replaced Ben's undo. A read from before the connection's own save had the same bytes | A read counts only if it is later than the last state that the claim knows as its own |
| ND2 | A check-in threw `OutcomeUnknown` and aborted, but had ended the check | Its id is settled at the next save, like a check-out's |
| ND3 | A save to another file taught the library of a loss, which passed for the program's knowing | Only `ClaimLost` counts as telling |
| ND5 | A save that required another connection's newer check-out was refused | Its cover is looked up, if a lost one is in the way |
| ND7 | Check-outs that others had checked in piled up, and slowed each commit | Every 128th call on check-outs asks about 256 of them |
| ND9 | On a full disk the mark made a check-in more than an erase, so it was refused | The mark is then kept only in memory |

**Tests.** `ClaimAgain.ND1*`, `ForgottenCheckOut.ND*` and `Machine.ended_check_outs.*on_a_full_disk`, which all failed before.

**Cost.** After a restart, a check-in on a full disk counts as a loss to the connection that took the check-out.

**Open.** The fix stays, since the bug that it ended was worse.

- ND8: after one task has merged, another's save is refused until it reads. Its calls are the same as MG6's, where that save is an old draft, so no rule can pass one and stop the other.
  Releasing the lost claim before assigning to it avoids the refusal.

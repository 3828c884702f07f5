# A save under a lost claim overwrote an undo, if its draft was read on another connection

**Found by** seed 91018540 with `--cluster` before 0.5.0, which was answered by changing the workload and the guide. An independent test by a model showed it again, as VA4.

**How it showed.** Ana's claim was lost in a switchover. Ben made a mistake, Ana read her draft from a standby, and Ben undid the mistake. Her save put it back, with no error.

**Cause.** The check compared digests of the bytes that the claim's own connection had been sent.

**Fix.** It now asks which commit last changed the object: [journal 240](../240-a-lost-claim-asks-the-server.md). The workload reads drafts on both connections again.

**Tests.** `LostClaim.StopsASaveOverTheUndoOfAnEditThatOnlyAnotherConnectionRead` and `LostClaim.WithNoTrailToAskAChangeToThePageStopsASaveUntilItIsMerged`. Both failed without the fix.
The seeds' checker forbade every needless `ClaimLost`. It now allows one that says that the server could not tell, if the page was written and the run may have cut or trimmed the trail.

**Cost.** A save under a lost claim takes one more round trip, and a search of the trail for each object whose page has changed. It is refused where the server cannot tell: after a restore,
or for a changed page that the trail does not cover.

# XA1 and XA2. A revert of a dropped file passed an ended check-out

**Found by** an independent test by a model, in 4941fb16. No release had them.

**How they showed.** An update that reverted a dropped file could also write an old draft over a colleague's edit (XA2). `revert --in-parts` passed its first part, and was refused the rest (XA1).

**Cause.** The fix for [WG4](WG4-ended-check-outs-could-not-be-removed.md) excused every page of a file that a commit brought back. The server cannot tell a revert's writes from a draft's.

**Fix.** Both are refused again, and the error names `strake check-out purge` (094b8230).

**Test.** `EndedCheckOut.TheRefusalNamesAWayOutEvenForADroppedFile`. Only the finder's scripts were seen to fail without the fix.

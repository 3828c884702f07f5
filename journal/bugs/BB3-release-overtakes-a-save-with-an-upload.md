# BB3: a release during a save with an upload skipped the check for a lost claim

**Found by** an independent test of the fixes to uploads, by a model. [R3](R3-limits-edges.md)'s last fix caused it, and it was in
no release.

**How it showed.** A save under a lost claim published an upload, and the connection was closed during its commit. It overwrote
another's change, 18 times of 18.

**Cause.** That fix took uploads off their list at the start of the commit, which can wait for the server.
[AM1](AM1-release-overtakes-the-check.md)'s fix relies on nothing waiting before the check.

**Fix.** The check comes first. `Work::commit` then makes those last writes itself.

**Test.** `LostClaim.BB3*` fails without the fix.

**Cost.** A commit that publishes an upload builds its redo twice.
